package io.quorumlog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.security.QuotaAccounts.ThrottleCounter;
import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaAccountsTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("broker");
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
    assertThat(findAccount("alice", "first").chargeBytes(1000, new ThrottleCounter())).isZero();
    assertThat(findAccount("alice", "second").chargeBytes(1500, new ThrottleCounter()))
        .isEqualTo(1500);
    assertThat(findAccount("alice", "third").getMaxResponseBytes()).isEqualTo(1);
    assertThat(findAccount("bob", "first").chargeBytes(1000, new ThrottleCounter())).isZero();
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

  /** Each acks=0 client exits at once, and leaves five requests in its socket. */
  @Test
  void limitsDebtOfClosedConnectionsWithUnreadRequests() {
    setQuota(Match.DEFAULT, Match.ABSENT, 100_000);
    int maxThrottleMillis = 0;
    for (int stepIndex = 0; stepIndex < 250; stepIndex++) {
      if (stepIndex < 30) {
        chargeUnreadRequests(new ThrottleCounter(), 5, 200_000);
      }
      simulator.runFor(Duration.ofMillis(200));
      int throttleMillis = findAccount("alice", "other").chargeBytes(1, new ThrottleCounter());
      maxThrottleMillis = Math.max(maxThrottleMillis, throttleMillis);
    }

    assertThat(maxThrottleMillis).as("longest throttle of another client").isLessThan(11_100);
  }

  @Test
  void throttlesNewConnectionForItsWholeRequest() {
    setQuota(Match.DEFAULT, Match.ABSENT, 1000);
    assertThat(findAccount("alice", "app").chargeBytes(101_000, new ThrottleCounter()))
        .isEqualTo(100_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 100000", "5, 100000", "260, 90"})
  void limitsRateOfConnectedClientsBeyondDebtLimit(int connectionCount, int requestBytes) {
    setQuota(Match.DEFAULT, Match.ABSENT, 1000);
    var totalBytes = new AtomicLong();
    for (int index = 0; index < connectionCount; index++) {
      sendRequests(new ThrottleCounter(), requestBytes, totalBytes);
    }
    simulator.runFor(Duration.ofSeconds(1050));
    totalBytes.set(0);
    for (int index = 0; index < 100; index++) {
      // A new connection must not cancel the debt of the others.
      findAccount("alice", "app").chargeBytes(0, new ThrottleCounter());
      simulator.runFor(Duration.ofSeconds(10));
    }

    assertThat(totalBytes.get()).isBetween(990_000L, 1_010_000L);
  }

  private void sendRequests(ThrottleCounter throttles, int requestBytes, AtomicLong totalBytes) {
    totalBytes.addAndGet(requestBytes);
    simulator.schedule(
        Duration.ofMillis(findAccount("alice", "app").chargeBytes(requestBytes, throttles)),
        () -> sendRequests(throttles, requestBytes, totalBytes));
  }

  private void chargeUnreadRequests(ThrottleCounter throttles, int requestCount, int requestBytes) {
    if (requestCount > 0) {
      simulator.schedule(
          Duration.ofMillis(findAccount("alice", "app").chargeBytes(requestBytes, throttles)),
          () -> chargeUnreadRequests(throttles, requestCount - 1, requestBytes));
    }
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
