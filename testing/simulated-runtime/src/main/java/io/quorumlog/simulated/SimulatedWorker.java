package io.quorumlog.simulated;

import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Runs each task at one instant of simulated time, between two delays that add up to the duration
 * of its disk operations. That duration is known only afterwards, so the first delay is estimated
 * from the worker's last disk task. It matters most: it is the window in which a power loss finds
 * the task's data not yet durable.
 */
final class SimulatedWorker implements Worker {
  private record Submission<T>(
      Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    Runnable runTask() {
      try {
        T result = task.run();
        return () -> onSuccess.accept(result);
      } catch (IOException e) {
        return () -> onFailure.accept(e);
      }
    }
  }

  private final SimulatedEventLoop loop;
  private final SimulatedProcess process;
  private final SimulatedDisk disk;

  /** The head is the running task. */
  private final ArrayDeque<Submission<?>> submissions = new ArrayDeque<>();

  private long lastDiskTaskNanos;

  SimulatedWorker(SimulatedEventLoop loop) {
    this.loop = loop;
    this.process = loop.process;
    this.disk = process.machine.getDisk();
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    submissions.add(new Submission<>(task, onSuccess, onFailure));
    if (submissions.size() == 1) {
      scheduleNextTask();
    }
  }

  private void scheduleNextTask() {
    long leadNanos = lastDiskTaskNanos * 3 / 4;
    process.scheduleOnThread(
        process.machine.drawThreadDelayNanos() + leadNanos, () -> runTask(leadNanos));
  }

  private void runTask(long leadNanos) {
    if (lastDiskTaskNanos > 0 && disk.isStalled()) {
      disk.runAfterStall(this::scheduleNextTask);
      return;
    }
    long startBusyNanos = disk.getBusyNanos();
    Runnable callback = submissions.element().runTask();
    long diskNanos = disk.getBusyNanos() - startBusyNanos;
    Runnable completion =
        () -> process.scheduleOnThread(diskNanos - leadNanos, () -> completeTask(callback));
    if (diskNanos > 0) {
      lastDiskTaskNanos = diskNanos;
      disk.runAfterStall(completion);
    } else {
      completion.run();
    }
  }

  private void completeTask(Runnable callback) {
    submissions.remove();
    loop.execute(callback);
    if (!submissions.isEmpty()) {
      scheduleNextTask();
    }
  }
}
