package io.quorumlog.bench.api;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Repeats one call at a time. Meanwhile it sends ApiVersions requests to all brokers in turn, whose
 * latency shows for how long the call delays other clients.
 */
public final class ApiTimer implements Closeable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** One repetition of a call. The result is ignored. */
  interface Call {
    @Nullable Object run(int repetition) throws Exception;
  }

  /** A row of the table. Times are in milliseconds, and include the client's own work. */
  public record Result(
      String call, double p50, double max, double otherClientMax, @Nullable String error) {}

  private final List<BrokerConnection> connections;
  private final int repeatCount;
  private final List<Result> results = new ArrayList<>();

  public ApiTimer(Collection<Endpoint> brokers, int repeatCount) {
    this.connections =
        brokers.stream().map(broker -> new BrokerConnection(broker, TIMEOUT)).toList();
    this.repeatCount = repeatCount;
    System.out.printf("%-52s %9s %9s %17s%n", "call", "p50 ms", "max ms", "other client max");
  }

  public List<Result> getResults() {
    return List.copyOf(results);
  }

  /** Prints the call's row as soon as it is known. */
  void timeCall(String name, Call call) throws IOException, InterruptedException {
    var repetitions = new FutureTask<>(() -> repeatCall(call));
    Thread.ofPlatform().name("api-call").daemon().start(repetitions);
    double otherClientMax = 0;
    do {
      for (BrokerConnection connection : connections) {
        long startNanos = System.nanoTime();
        connection.sendRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
        otherClientMax = Math.max(otherClientMax, (System.nanoTime() - startNanos) / 1e6);
      }
      Thread.sleep(1);
    } while (!repetitions.isDone());
    try {
      List<Double> millis = repetitions.get();
      double p50 = millis.get(millis.size() / 2);
      results.add(new Result(name, p50, millis.getLast(), otherClientMax, null));
      System.out.printf(
          Locale.ROOT, "%-52s %9.1f %9.1f %17.1f%n", name, p50, millis.getLast(), otherClientMax);
    } catch (ExecutionException e) {
      results.add(new Result(name, 0, 0, otherClientMax, e.getMessage()));
      System.out.printf("%-52s FAILED: %s%n", name, e.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    for (BrokerConnection connection : connections) {
      connection.close();
    }
  }

  /** Returns the sorted durations in milliseconds. */
  private List<Double> repeatCall(Call call) throws Exception {
    List<Double> millis = new ArrayList<>();
    while (millis.size() < repeatCount) {
      long startNanos = System.nanoTime();
      call.run(millis.size());
      millis.add((System.nanoTime() - startNanos) / 1e6);
    }
    return millis.stream().sorted().toList();
  }
}
