package io.quorumlog.verify.load;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.Leadership;
import io.quorumlog.verify.history.Event.MarkerCreation;
import io.quorumlog.verify.history.Event.MetadataRead;
import io.quorumlog.verify.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;

/**
 * Creates marker topics through one broker, and records each new state of that broker's metadata.
 */
final class DirectMetadataClient {
  private static final int MARKER_PARTITION_COUNT = 2;
  private static final int CREATE_TIMEOUT_MILLIS = 3000;
  private static final Duration READ_INTERVAL = Duration.ofMillis(150);

  private final LoadContext context;
  private final History history;
  private final int brokerId;
  private final String markerPrefix;
  private List<Object> previousState = List.of();

  DirectMetadataClient(LoadContext context, int brokerId) {
    this.context = context;
    this.history = context.history;
    this.brokerId = brokerId;
    this.markerPrefix = context.topic + "-marker-";
  }

  void startReading() {
    BrokerConnection connection = context.createConnection(brokerId);
    context.threads.startClient(connection, READ_INTERVAL, () -> readMetadata(connection));
  }

  void createMarker(int markerId) {
    var request = new CreateTopicsRequestData().setTimeoutMs(CREATE_TIMEOUT_MILLIS);
    request
        .topics()
        .add(
            new CreateTopicsRequestData.CreatableTopic()
                .setName(markerPrefix + markerId)
                .setNumPartitions(MARKER_PARTITION_COUNT)
                .setReplicationFactor((short) 3));
    long startMicros = history.getMicros();
    Event.Outcome outcome;
    try (BrokerConnection connection = context.createConnection(brokerId)) {
      outcome =
          LoadContext.classifyError(
              connection
                  .sendRequest(request, 7, CreateTopicsResponseData.class)
                  .topics()
                  .iterator()
                  .next()
                  .errorCode());
    } catch (IOException e) {
      outcome = Event.Outcome.UNKNOWN;
    }
    history.addEvent(
        new MarkerCreation(startMicros, history.getMicros(), brokerId, markerId, outcome));
  }

  void readMetadata(BrokerConnection connection) throws IOException {
    List<Leadership> leaderships = List.of();
    TreeMap<Integer, Integer> partitionCountsByMarker = new TreeMap<>();
    for (var topic : connection.fetchMetadata(null).topics()) {
      if (topic.name().equals(context.topic)) {
        leaderships =
            topic.partitions().stream()
                .sorted(
                    Comparator.comparingInt(
                        MetadataResponseData.MetadataResponsePartition::partitionIndex))
                .map(partition -> new Leadership(partition.leaderId(), partition.leaderEpoch()))
                .toList();
      } else if (topic.name().startsWith(markerPrefix)) {
        partitionCountsByMarker.put(
            Integer.parseInt(topic.name().substring(markerPrefix.length())),
            topic.partitions().size());
      }
    }
    List<Object> state = List.of(leaderships, partitionCountsByMarker);
    if (!state.equals(previousState)) {
      previousState = state;
      history.addEvent(
          new MetadataRead(
              history.getMicros(),
              brokerId,
              leaderships,
              partitionCountsByMarker.keySet().stream().mapToInt(Integer::intValue).toArray(),
              partitionCountsByMarker.entrySet().stream()
                  .filter(entry -> entry.getValue() != MARKER_PARTITION_COUNT)
                  .mapToInt(Map.Entry::getKey)
                  .toArray()));
    }
  }
}
