package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A short run of the fault tester. Skipped where namespaces or nftables are unavailable, except in
 * CI.
 */
class VerifyCommandTest {
  @BeforeAll
  static void requireNamespaces() throws Exception {
    Commands.skipTestUnlessNamespacesAreAvailable();
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void completesOperationsDuringFaults(@TempDir Path directory) throws Exception {
    String report =
        Commands.runQuorumlog(
                "verify",
                "--out",
                directory,
                "--seed=1",
                "--controllers=3",
                "--brokers=4",
                "--failover-bound-ms=10000",
                "--faults=5",
                "--kinds=KILL_ACTIVE_CONTROLLER,KILL_BROKER",
                "--operations")
            .getSuccessfulOutput();

    assertThat(report).contains("5 operations of 5 kinds").doesNotContain("VIOLATED");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void exercisesEveryPromiseAndFindsNoViolation(@TempDir Path directory) throws Exception {
    // The failover time is a benchmark's concern: here the bound only has to end the wait.
    String report =
        Commands.runQuorumlog(
                "verify",
                "--out",
                directory,
                "--seed",
                1,
                "--controllers",
                3,
                "--brokers",
                3,
                "--outage-seconds",
                10,
                "--failover-bound-ms",
                10_000,
                "--kinds",
                "ISOLATE_BROKER,KILL_ACTIVE_CONTROLLER,KILL_CONTROLLER_MAJORITY,WIPE_ONE_AND_ROLL_BACK_ONE_BROKER,PAUSE_BROKER,KILL_ALL_NODES")
            .getSuccessfulOutput();

    assertThat(report).contains("6 faults of 6 kinds").doesNotContain("VIOLATED", "NOT EXERCISED");
    assertThat(
            Commands.runQuorumlog(
                    "verify",
                    "--check",
                    directory.resolve("history.jsonl.gz"),
                    "--failover-bound-ms",
                    0)
                .output())
        .containsPattern("VIOLATED +4\\.");
  }
}
