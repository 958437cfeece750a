package io.quorumlog.verify.load;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.verify.history.Event.ClientStart;
import io.quorumlog.verify.history.Event.FinalPhase;
import io.quorumlog.verify.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs all clients of a run, and reads the final state when they have stopped. */
public final class Workload {
  private static final Logger LOG = LoggerFactory.getLogger(Workload.class);
  private static final int OFFSET_GROUP_COUNT = 6;
  private static final Duration MARKER_INTERVAL = Duration.ofSeconds(1);

  private final LoadContext context;
  private final List<DirectMetadataClient> metadataClients = new ArrayList<>();
  private final String group;
  private final StockClients stockClients;
  private final TransactionalClients transactionalClients;
  private final AtomicInteger markerCount = new AtomicInteger();
  private final List<Future<?>> markerCreations = Collections.synchronizedList(new ArrayList<>());

  /**
   * Creates the test topic and starts the clients. Stock producers add {@code paddingBytes} to each
   * record.
   */
  public Workload(
      History history,
      String bootstrapServers,
      SortedMap<Integer, Endpoint> brokers,
      Admin admin,
      int paddingBytes,
      Map<String, String> topicConfig)
      throws InterruptedException, ExecutionException {
    context =
        new LoadContext(
            history,
            bootstrapServers,
            brokers,
            "verify-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX));
    group = context.topic + "-readers";
    admin
        .createTopics(
            List.of(
                new NewTopic(context.topic, LoadContext.PARTITION_COUNT, (short) 3)
                    .configs(topicConfig)))
        .all()
        .get();
    for (int partition = 0; partition < LoadContext.PARTITION_COUNT; partition++) {
      AtomicLong knownEndOffset = new AtomicLong();
      for (int brokerId : brokers.keySet()) {
        new DirectPartitionClient(context, brokerId, partition, knownEndOffset).start();
      }
    }
    IntStream.range(0, OFFSET_GROUP_COUNT)
        .forEach(
            index -> new DirectOffsetClient(context, context.topic + "-offsets-" + index).start());
    brokers
        .keySet()
        .forEach(brokerId -> metadataClients.add(new DirectMetadataClient(context, brokerId)));
    metadataClients.forEach(DirectMetadataClient::startReading);
    context.threads.startClient(() -> {}, MARKER_INTERVAL, this::requestMetadataChange);
    stockClients = new StockClients(context, group);
    stockClients.startClients(paddingBytes);
    transactionalClients = new TransactionalClients(context, admin, topicConfig);
  }

  public List<TopicPartition> listPartitions() {
    return IntStream.range(0, LoadContext.PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(context.topic, index))
        .toList();
  }

  /** Sends one metadata change to the next broker in turn, without waiting for it. */
  public void requestMetadataChange() {
    int markerId = markerCount.incrementAndGet();
    markerCreations.add(
        context.threads.startTask(
            () -> {
              metadataClients.get(markerId % metadataClients.size()).createMarker(markerId);
              return true;
            }));
  }

  /** Starts a new producer and a new consumer group, and records whether both work. */
  public void startNewClients() throws InterruptedException {
    long startMicros = context.history.getMicros();
    boolean succeeded =
        stockClients.tryNewProducer() && stockClients.tryNewGroup(group + "-" + startMicros);
    context.history.addEvent(new ClientStart(startMicros, context.history.getMicros(), succeeded));
  }

  /** Stops the clients and waits for their outstanding requests. */
  public void stopClients() throws InterruptedException, ExecutionException {
    context.threads.stopClients();
    stockClients.stopClients();
    for (Future<?> creation : markerCreations) {
      creation.get();
    }
  }

  /**
   * Lets the group finish, then records the final logs and each broker's metadata. The history has
   * a {@link FinalPhase} only if all that succeeds.
   */
  public void readFinalState() throws InterruptedException {
    long startMicros = context.history.getMicros();
    try {
      if (!stockClients.readFinalRecords()) {
        return;
      }
      for (int brokerId : context.brokers.keySet()) {
        try (BrokerConnection connection = context.createConnection(brokerId)) {
          new DirectMetadataClient(context, brokerId).readMetadata(connection);
        }
      }
      transactionalClients.readFinalState();
      context.history.addEvent(new FinalPhase(startMicros, List.of(group)));
    } catch (IOException | KafkaException e) {
      LOG.warn("Cannot read the final state", e);
    }
  }
}
