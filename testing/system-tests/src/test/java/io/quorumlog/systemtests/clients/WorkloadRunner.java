package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs workloads side by side. A workload that fails drops out, so that each gets its own result.
 */
final class WorkloadRunner implements AutoCloseable {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(10);

  private final Map<String, Workload> workloadsByName = new LinkedHashMap<>();
  private final Map<String, Throwable> failuresByName = new ConcurrentHashMap<>();
  private final List<Thread> senders = new ArrayList<>();
  private volatile boolean sending = true;

  @FunctionalInterface
  private interface Step {
    void run(Workload workload) throws Exception;
  }

  void addWorkload(String name, Workload workload) {
    workloadsByName.put(name, workload);
    senders.add(startStep(name, this::sendRecords));
  }

  void waitForProgress() throws InterruptedException {
    runStep(Workload::waitForProgress);
  }

  void verifyResults() throws InterruptedException {
    sending = false;
    // The sender of a failed client may be blocked on that client's input.
    failuresByName.keySet().forEach(name -> workloadsByName.get(name).close());
    for (Thread sender : senders) {
      sender.join();
    }
    runStep(Workload::verifyResults);
  }

  /** Throws the first failure of a workload, if it had one. */
  void requireSuccess(String name) throws Throwable {
    assertThat(workloadsByName).containsKey(name);
    Throwable failure = failuresByName.get(name);
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    sending = false;
    workloadsByName.values().forEach(Workload::close);
  }

  private void sendRecords(Workload workload) throws Exception {
    while (sending) {
      workload.sendRecord();
      Thread.sleep(SEND_INTERVAL);
    }
  }

  private void runStep(Step step) throws InterruptedException {
    List<Thread> threads =
        workloadsByName.keySet().stream()
            .filter(name -> !failuresByName.containsKey(name))
            .map(name -> startStep(name, step))
            .toList();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private Thread startStep(String name, Step step) {
    Workload workload = workloadsByName.get(name);
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              try {
                step.run(workload);
              } catch (Exception | AssertionError e) {
                failuresByName.putIfAbsent(name, e);
              }
            });
  }
}
