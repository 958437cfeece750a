package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.segment.PageCache;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderPoolTest {
  private final Simulator simulator = new Simulator(1);
  private final NodeRuntime runtime = simulator.addMachine("broker").startProcess();
  private final ReaderPool pool =
      new ReaderPool(
          runtime.createEventLoop("main"),
          3,
          () -> new FileReaders(runtime.getDisk(), new PageCache(4096), 4096, 8));
  private final List<String> events = new ArrayList<>();

  /** Files are deleted after the barrier, which a read with further steps would take for damage. */
  @Test
  void barrierWaitsForAllStepsOfEarlierReadsOnly() {
    submitRead("earlier", 20_000);
    pool.runAfterReads(_ -> events.add("thread"), () -> events.add("barrier"));
    submitRead("short", 1);
    submitRead("later", 2_000_000);

    simulator.waitUntil("all reads have ended", () -> events.contains("later"));

    assertThat(events)
        .containsExactly("short", "earlier", "thread", "thread", "thread", "barrier", "later");
  }

  private void submitRead(String name, int stepCount) {
    int[] remainingCount = {stepCount};
    pool.<String>submitRead(
        _ -> --remainingCount[0] == 0 ? name : null,
        events::add,
        error -> events.add(error.toString()));
  }
}
