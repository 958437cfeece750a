package io.quorumlog.systemtests;

import java.util.function.Predicate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.Release;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.launcher.ClusterProcesses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares this build with the commit in {@code testing/previous-release}. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class PreviousReleaseTest {
  /** The frames of the release before 0.6.0 have no feature level. */
  private static final boolean NEEDS_FULL_STOP = Release.NUMBER.equals("0.6.0");

  @TempDir private Path directory;

  @Test
  void upgradesAndRollsBack() throws Exception {
    verifyUpgrade(buildPreviousRelease().resolve("bin/quorumlog"), NEEDS_FULL_STOP);
  }

  /** The real release cannot run beside this one, so this build acts as one with a lower level. */
  @Test
  void upgradesAndRollsBackBetweenTwoLevels() throws Exception {
    assumeTrue(NEEDS_FULL_STOP, "upgradesAndRollsBack mixes two real releases");
    Path launcher = Files.writeString(directory.resolve("quorumlog"), """
        #!/bin/sh
        export QUORUMLOG_JAVA_OPTS="$QUORUMLOG_JAVA_OPTS -Dquorumlog.simulated.feature.level.max=%d"
        exec '%s' "$@"
        """.formatted(FeatureLevels.LATEST - 1, ClusterProcesses.getLauncherPath()));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();

    verifyUpgrade(launcher, /* usesFullStop= */ false);
  }

  /** {@link WireFormatTest} accepts any layout whose expected file was replaced. */
  @Test
  void keepsEveryReleasedLayout() throws Exception {
    assumeFalse(NEEDS_FULL_STOP, "the messages have changed");
    Path resources = Path.of("testing/system-tests/src/test/resources");
    Path previousResources = buildPreviousRelease().resolve(resources);

    for (int level = MessageLevels.MIN_READABLE; level <= FeatureLevels.LATEST; level++) {
      String fileName = "wire-formats-%d.txt".formatted(level);
      if (level < FeatureLevels.LATEST || Files.exists(previousResources.resolve(fileName))) {
        assertThat(Files.readAllLines(previousResources.resolve(fileName)))
            .as("released layouts of level %d that have changed", level)
            .filteredOn(Predicate.not(Files.readAllLines(Path.of("../..").resolve(resources).resolve(fileName))::contains))
            .isEmpty();
      }
    }
  }

  private static Path buildPreviousRelease() throws Exception {
    return Path.of(Commands.runProgram("", List.of("../../bin/build-previous-release")).getSuccessfulOutput().strip());
  }

  /** Frequent checkpoints and snapshots make each release read the other's. */
  private void verifyUpgrade(Path previousLauncher, boolean usesFullStop) throws Exception {
    VerifyCommandTest.requireNamespaces();
    String report = Commands.runQuorumlog("verify", "--out", directory.resolve("output"), "--seed=1", "--controllers=3", "--brokers=3",
        "--set=log.checkpoint.interval.ms=1000", "--set=metadata.log.max.entries.between.snapshots=20", "--upgrade-from=" + previousLauncher, "--full-stop=" + usesFullStop,
        "--kinds=" + (usesFullStop ? "KILL_BROKER" : "KILL_BROKER_AND_ACTIVE_CONTROLLER,CUT_RANDOM_LINKS")).getSuccessfulOutput();

    assertThat(report).containsSubsequence("UPGRADE", "ROLL_BACK", "UPGRADE").doesNotContain("VIOLATED");
    if (!usesFullStop) {
      assertThat(report).containsPattern("HELD +No send fails");
    }
  }
}
