package io.quorumlog.verify.load;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.OffsetCommit;
import io.quorumlog.verify.history.Event.OffsetRead;
import io.quorumlog.verify.history.History;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Commits increasing offsets for one group, and asks every broker for the committed offset. */
final class DirectOffsetClient {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(20);
  private static final Duration READ_INTERVAL = Duration.ofMillis(80);

  private final LoadContext context;
  private final History history;
  private final String group;
  private final List<Integer> brokerIds;
  private int brokerIndex;
  private BrokerConnection commitConnection;
  private boolean isConnectionAnswered;
  private long lastOffset;

  DirectOffsetClient(LoadContext context, String group) {
    this.context = context;
    this.history = context.history;
    this.group = group;
    this.brokerIds = List.copyOf(context.brokers.keySet());
    this.commitConnection = context.createConnection(brokerIds.getFirst());
  }

  void start() {
    context.threads.startClient(
        () -> commitConnection.close(), COMMIT_INTERVAL, this::commitOffset);
    for (int brokerId : brokerIds) {
      BrokerConnection connection = context.createConnection(brokerId);
      context.threads.startClient(
          connection, READ_INTERVAL, () -> readOffset(brokerId, connection));
    }
  }

  /** Stays with a broker for as long as it acknowledges, and otherwise tries the next. */
  private void commitOffset() throws IOException {
    var position =
        new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(++lastOffset);
    var request =
        new OffsetCommitRequestData()
            .setGroupId(group)
            .setTopics(
                List.of(
                    new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(context.topic)
                        .setPartitions(List.of(position))));
    long startMicros = history.getMicros();
    Event.Outcome outcome;
    try {
      // As with stock clients, the broker has accepted a connection before it carries a commit.
      if (!isConnectionAnswered) {
        commitConnection.sendRequest(
            new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
        isConnectionAnswered = true;
      }
      outcome = sendCommit(request);
    } catch (IOException e) {
      outcome = Event.Outcome.REFUSED;
    }
    history.addEvent(
        new OffsetCommit(
            startMicros,
            history.getMicros(),
            brokerIds.get(brokerIndex),
            group,
            lastOffset,
            outcome));
    if (outcome != Event.Outcome.ACKNOWLEDGED) {
      commitConnection.close();
      isConnectionAnswered = false;
      brokerIndex = (brokerIndex + 1) % brokerIds.size();
      commitConnection = context.createConnection(brokerIds.get(brokerIndex));
    }
  }

  private Event.Outcome sendCommit(OffsetCommitRequestData request) {
    try {
      return LoadContext.classifyError(
          commitConnection
              .sendRequest(request, 8, OffsetCommitResponseData.class)
              .topics()
              .getFirst()
              .partitions()
              .getFirst()
              .errorCode());
    } catch (IOException e) {
      return Event.Outcome.UNKNOWN;
    }
  }

  private void readOffset(int brokerId, BrokerConnection connection) throws IOException {
    var request =
        new OffsetFetchRequestData()
            .setGroupId(group)
            .setTopics(
                List.of(
                    new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(context.topic)
                        .setPartitionIndexes(List.of(0))));
    long startMicros = history.getMicros();
    var response = connection.sendRequest(request, 7, OffsetFetchResponseData.class);
    if (response.errorCode() == Errors.NONE.code()) {
      var answer = response.topics().getFirst().partitions().getFirst();
      if (answer.errorCode() == Errors.NONE.code()) {
        history.addEvent(
            new OffsetRead(
                startMicros, history.getMicros(), brokerId, group, answer.committedOffset()));
      }
    }
  }
}
