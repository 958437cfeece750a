package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.systemtests.Clients;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A running client, and what it has printed. Closing it kills it. */
final class ClientProcess implements AutoCloseable {
  private static final Pattern RECORD = Pattern.compile("Partition:(\\d+)\tOffset:(\\d+)\t(.*)");
  private static final Pattern REBALANCE = Pattern.compile("(Assigned|Revoked|Lost):([\\d,]+)");
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(2);
  private static final int SIGTERM_EXIT_STATUS = 143;
  private static final int REPORTED_LINE_COUNT = 40;

  private final Process process;
  private final Writer input;
  private final Thread outputReader;
  private final Thread errorReader;
  private final List<Delivery> deliveries = Collections.synchronizedList(new ArrayList<>());
  private final List<Rebalance> rebalances = new CopyOnWriteArrayList<>();
  private final List<String> logLines = Collections.synchronizedList(new ArrayList<>());
  private boolean stopsBySignal;

  /** A rebalance callback that named at least one partition. */
  record Rebalance(String kind, Set<Integer> partitionIndexes) {}

  ClientProcess(List<String> command) throws IOException {
    process = new ProcessBuilder(command).start();
    input = process.outputWriter();
    outputReader =
        Thread.ofPlatform()
            .daemon()
            .start(() -> process.inputReader().lines().forEach(this::parseLine));
    errorReader =
        Thread.ofPlatform()
            .daemon()
            .start(() -> process.errorReader().lines().forEach(logLines::add));
  }

  /** Makes {@link #requestExit} send SIGTERM, for a program that ignores the end of its input. */
  ClientProcess stoppingBySignal() {
    stopsBySignal = true;
    return this;
  }

  void sendRecord(String key, String value) throws IOException {
    requireRunning();
    input.append(key).append('\t').append(value).append('\n').flush();
  }

  List<Delivery> getDeliveries() {
    return List.copyOf(deliveries);
  }

  List<Rebalance> getRebalances() {
    return List.copyOf(rebalances);
  }

  Set<Integer> getOwnedPartitions() {
    Set<Integer> owned = new TreeSet<>();
    for (Rebalance rebalance : rebalances) {
      if (rebalance.kind().equals("Assigned")) {
        owned.addAll(rebalance.partitionIndexes());
      } else {
        owned.removeAll(rebalance.partitionIndexes());
      }
    }
    return owned;
  }

  /** Returns the last lines of output that are neither records nor rebalances. */
  String getLog() {
    List<String> lines = List.copyOf(logLines);
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - REPORTED_LINE_COUNT), lines.size()));
  }

  /** Fails with the client's log if it exits or the wait times out. */
  void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    try {
      Clients.waitUntil(
          description,
          () -> {
            assertThat(process.isAlive()).as("the client runs until " + description).isTrue();
            return condition.call();
          });
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "\n" + getLog(), e);
    }
  }

  void requireRunning() {
    assertThat(process.isAlive()).as(() -> "the client runs; its log:\n" + getLog()).isTrue();
  }

  void requestExit() throws IOException {
    input.close();
    if (stopsBySignal) {
      // Process.destroy would also close the output streams.
      process.toHandle().destroy();
    }
  }

  /** Returns the exit status, once all output has been read. */
  int waitForExit() throws InterruptedException {
    assertThat(process.waitFor(EXIT_TIMEOUT))
        .as(() -> "the client exits; its log:\n" + getLog())
        .isTrue();
    outputReader.join();
    errorReader.join();
    return process.exitValue();
  }

  /** Ends the client normally, and checks that it reports success. */
  void stop() throws IOException, InterruptedException {
    requestExit();
    assertThat(waitForExit())
        .as(() -> "exit status; the log:\n" + getLog())
        .isIn(0, stopsBySignal ? SIGTERM_EXIT_STATUS : 0);
  }

  @Override
  public void close() {
    process.toHandle().destroyForcibly();
  }

  private void parseLine(String line) {
    Matcher record = RECORD.matcher(line);
    Matcher rebalance = REBALANCE.matcher(line);
    if (record.matches()) {
      deliveries.add(
          new Delivery(
              Integer.parseInt(record.group(1)), Long.parseLong(record.group(2)), record.group(3)));
    } else if (rebalance.matches()) {
      rebalances.add(
          new Rebalance(
              rebalance.group(1),
              Stream.of(rebalance.group(2).split(",", -1))
                  .map(Integer::valueOf)
                  .collect(Collectors.toSet())));
    } else {
      logLines.add(line);
    }
  }
}
