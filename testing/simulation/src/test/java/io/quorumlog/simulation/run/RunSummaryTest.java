package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.Simulator;
import org.junit.jupiter.api.Test;

class RunSummaryTest {
  @Test
  void addsUpPrintedSummaries() {
    RunSummary total = new RunSummary();
    for (long seed = 1; seed <= 2; seed++) {
      Simulator simulator = new Simulator(seed);
      simulator.countEvent("raft.snapshot_installed");
      simulator.countEvent("raft.snapshot_installed");
      RunSummary part = new RunSummary();
      part.addRun(simulator, seed == 2);
      part.formatLines().forEach(total::addLine);
      total.addLine(part.toString());
    }

    assertThat(total.formatLines())
        .containsExactly(
            "summary event raft.snapshot_installed 4 2", "summary failed 2", "summary total 2 0");
    assertThat(total.hasFailure()).isTrue();
  }
}
