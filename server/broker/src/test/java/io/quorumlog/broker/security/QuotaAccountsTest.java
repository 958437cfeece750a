package io.quorumlog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuotaAccountsTest {
  private final SimulatedMachine machine = new Simulator(1).addMachine("broker");
  private final NodeRuntime runtime = machine.startProcess();
  private final QuotaAccounts accounts =
      new QuotaAccounts(runtime, runtime.createEventLoop("broker"));
  private SecurityImage image = SecurityImage.EMPTY;

  /** The quotas are added from the lowest precedence to the highest. */
  @Test
  void appliesTheMostSpecificQuota() {
    int bytesPerSecond = 1000;
    for (Match userMatch : List.of(Match.ABSENT, Match.DEFAULT, Match.NAMED)) {
      for (Match clientMatch : List.of(Match.ABSENT, Match.DEFAULT, Match.NAMED)) {
        setQuota(userMatch, clientMatch, ++bytesPerSecond);
        assertThat(findAccount("alice", "app").getMaxResponseBytes()).isEqualTo(bytesPerSecond);
      }
    }
    assertThat(accounts.findAccount(image, "alice", "app", Kind.PRODUCE)).isNull();
  }

  @Test
  void sharesUserQuotaAmongClientIdsButNotAmongUsers() {
    setQuota(Match.DEFAULT, Match.ABSENT, 1000);
    assertThat(findAccount("alice", "first").chargeBytes(1000)).isZero();
    assertThat(findAccount("alice", "second").chargeBytes(1500)).isEqualTo(1500);
    assertThat(findAccount("alice", "third").getMaxResponseBytes()).isEqualTo(1);
    assertThat(findAccount("bob", "first").chargeBytes(1000)).isZero();
  }

  @Test
  void sharesOneAccountAmongLongClientIdsBeyondMemoryLimit() {
    machine.setMemoryBudget(new MemoryBudget(128 << 20, 128 << 20));
    setQuota(Match.ABSENT, Match.DEFAULT, 1000);

    assertThat(
            IntStream.range(0, 5000)
                .mapToObj(index -> findAccount("alice", "x".repeat(1000) + index))
                .distinct()
                .count())
        .isBetween(1000L, 2000L);
  }

  private QuotaAccounts.Account findAccount(String userName, String clientId) {
    return accounts.findAccount(image, userName, clientId, Kind.FETCH);
  }

  private void setQuota(Match userMatch, Match clientMatch, long bytesPerSecond) {
    var key =
        new ClientQuota.Key(
            userMatch,
            userMatch == Match.NAMED ? "alice" : "",
            clientMatch,
            clientMatch == Match.NAMED ? "app" : "",
            Kind.FETCH);
    image =
        image.applyChanges(
            List.of(new SecurityChange.SetQuota(new ClientQuota(key, bytesPerSecond))));
  }
}
