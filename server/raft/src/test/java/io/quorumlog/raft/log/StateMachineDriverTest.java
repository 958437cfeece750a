package io.quorumlog.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateMachineDriverTest {
  private final List<String> events = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"false, entry task entry entry", "true, entry entry entry task"})
  void yieldsBetweenLargeEntriesUnlessTheyHavePriority(
      boolean prioritizesEntries, String expectedEvents) {
    var simulator = new Simulator(1);
    NodeRuntime runtime = simulator.addMachine("controller").startProcess();
    EventLoop loop = runtime.createEventLoop("controller");
    var driver =
        new StateMachineDriver(
            runtime,
            new Settings(Map.of()),
            loop,
            new RecordingStateMachine(events, prioritizesEntries),
            MetadataLog.openLog(runtime, loop, new ActiveClock(loop, 10_000_000), _ -> true),
            _ -> {});

    driver.handleClusterId(new UUID(1, 1));
    driver.handleEntries(Collections.nCopies(3, new LogEntry(1, new byte[50_000])));
    loop.execute(() -> events.add("task"));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(String.join(" ", events)).isEqualTo(expectedEvents);
  }

  private record RecordingStateMachine(List<String> events, boolean prioritizesEntries)
      implements StateMachine {
    @Override
    public void setClusterId(UUID clusterId) {}

    @Override
    public void applyEntry(long offset, byte[] payload) {
      events.add("entry");
    }

    @Override
    public void loadSnapshot(long endOffset, byte[] snapshot) {
      events.add("snapshot");
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
      return () -> new byte[0];
    }
  }
}
