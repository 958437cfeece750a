package io.quorumlog.broker.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
  private static final long SCHEDULING_DELAY_NANOS = 2_000_000;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      simulator.addMachine("broker").startProcess().createEventLoop("broker");

  private final class Operation extends Deadlines.Entry {
    final long startNanos = loop.getNanos();
    final List<Long> elapsedNanosAtTimeouts = new ArrayList<>();
    final int timeoutMillis;
    boolean cancelled;

    Operation(int timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }

    void cancelUnlessExpired() {
      cancelled = elapsedNanosAtTimeouts.isEmpty();
      cancelTimeout();
    }

    @Override
    protected void handleTimeout() {
      elapsedNanosAtTimeouts.add(loop.getNanos() - startNanos);
    }
  }

  @Test
  void expiresEachUncancelledEntryOnceWithinSixteenthOfItsTimeout() {
    Deadlines deadlines = new Deadlines(loop);
    RandomGenerator random = simulator.createRandom();
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      loop.schedule(
          index * 1_000_000L,
          () -> {
            Operation operation =
                new Operation(random.nextBoolean() ? 500 : random.nextInt(1, 3000));
            deadlines.startTimeout(operation, operation.timeoutMillis);
            operations.add(operation);
            operations.get(random.nextInt(operations.size())).cancelUnlessExpired();
          });
    }
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(operations)
        .filteredOn(operation -> operation.cancelled)
        .isNotEmpty()
        .allMatch(operation -> operation.elapsedNanosAtTimeouts.isEmpty());
    assertThat(operations)
        .filteredOn(operation -> !operation.cancelled)
        .isNotEmpty()
        .allSatisfy(
            operation -> {
              long timeoutNanos = operation.timeoutMillis * 1_000_000L;
              assertThat(operation.elapsedNanosAtTimeouts).hasSize(1);
              assertThat(operation.elapsedNanosAtTimeouts.getFirst())
                  .isBetween(
                      timeoutNanos, timeoutNanos + timeoutNanos / 16 + SCHEDULING_DELAY_NANOS);
            });
  }
}
