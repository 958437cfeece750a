package io.quorumlog.cli.demo;

import io.quorumlog.harness.load.GroupReader;
import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.TemporaryCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import picocli.CommandLine.Command;

/** Streams records through a temporary cluster while its nodes are killed. */
@Command(
    name = "demo",
    description =
        "Streams records through a temporary cluster with stock Kafka clients, kills a broker and then the active controller, and verifies every record.")
public final class DemoCommand implements Callable<Integer> {
  private static final int CONTROLLER_COUNT = 3;
  private static final int BROKER_COUNT = 4;
  private static final int PARTITION_COUNT = 48;
  private static final int RECORDS_PER_SECOND = 2000;
  private static final int KILLED_BROKER_ID = 2;
  private static final String TOPIC = "demo";
  private static final Duration PHASE_DURATION = Duration.ofSeconds(3);

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    System.out.printf(
        "Starting %d controllers and %d brokers, each as its own process...%n",
        CONTROLLER_COUNT, BROKER_COUNT);
    try (TemporaryCluster cluster =
            TemporaryCluster.start(CONTROLLER_COUNT, BROKER_COUNT, Map.of());
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3))).all().get();
      System.out.printf(
          "Streaming %,d records/s to %d partitions x 3 replicas with Kafka's Java producer at its defaults.%n",
          RECORDS_PER_SECOND, PARTITION_COUNT);
      RecordStream stream =
          new RecordStream(cluster.getBootstrapServers(), TOPIC, RECORDS_PER_SECOND);
      GroupReader reader = new GroupReader(cluster.getBootstrapServers(), TOPIC, "demo-group");
      measureStallMillis(stream);
      System.out.printf(
          "  No fault:                        longest write %4d ms%n", measureStallMillis(stream));

      cluster.killNode(KILLED_BROKER_ID);
      System.out.printf(
          "  SIGKILL broker %d:                longest write %4d ms%n",
          KILLED_BROKER_ID, measureStallMillis(stream));

      int controllerId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
      long killNanos = System.nanoTime();
      cluster.killNode(controllerId);
      admin.createTopics(List.of(new NewTopic("after-failover", 1, (short) 3))).all().get();
      long failoverMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - killNanos);
      System.out.printf(
          "  SIGKILL active controller %d:  longest write %4d ms; a new topic was created %d ms after the kill%n",
          controllerId, measureStallMillis(stream), failoverMillis);

      long acknowledgedCount = stream.finishStream();
      long verifiedCount = reader.finishReading(acknowledgedCount);
      System.out.printf(
          "Acknowledged %,d records; a consumer group verified %,d, each stored once and in order.%n",
          acknowledgedCount, verifiedCount);
      return verifiedCount == acknowledgedCount ? 0 : 1;
    }
  }

  /**
   * Lets the stream run for one phase, and returns its longest write, including those still
   * unacknowledged at the end.
   */
  private static long measureStallMillis(RecordStream stream) throws InterruptedException {
    Thread.sleep(PHASE_DURATION);
    stream.flush();
    return stream.takeMaxLatency().toMillis();
  }
}
