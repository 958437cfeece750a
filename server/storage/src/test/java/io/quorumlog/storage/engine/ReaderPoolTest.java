package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.segment.PageCache;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  @Test
  void runsSearchesOnFewThreadsAndOtherReadsBesideThem() {
    var widePool =
        new ReaderPool(
            runtime.createEventLoop("wide"),
            32,
            () -> new FileReaders(runtime.getDisk(), new PageCache(4096), 4096, 8));
    Set<FileReaders> searchThreads = new HashSet<>();
    for (int index = 0; index < 40; index++) {
      int[] remainingCount = {5_000};
      var _ =
          widePool.<String>submitRead(
              ReaderPool.Priority.SEARCH,
              readers -> {
                searchThreads.add(readers);
                return --remainingCount[0] == 0 ? "search" : null;
              },
              events::add,
              error -> events.add(error.toString()));
    }
    widePool.<String>submitRead(
        _ -> "internal", events::add, error -> events.add(error.toString()));

    simulator.waitUntil("all reads have ended", () -> events.size() == 41);

    assertThat(events).startsWith("internal").containsOnly("internal", "search");
    // A search may also reuse the thread of the other read.
    assertThat(searchThreads).hasSizeBetween(2, ReaderPool.MAX_SEARCH_TURN_COUNT + 1);
  }

  private void submitRead(String name, int stepCount) {
    int[] remainingCount = {stepCount};
    pool.<String>submitRead(
        _ -> --remainingCount[0] == 0 ? name : null,
        events::add,
        error -> events.add(error.toString()));
  }
}
