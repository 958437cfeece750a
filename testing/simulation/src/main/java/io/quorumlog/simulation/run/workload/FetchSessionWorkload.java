package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Follows all partitions of a topic through an incremental fetch session (KIP-227) with the leader
 * of the first. Only a response with records of that partition counts as progress, so a session
 * that is never woken fails the run.
 */
final class FetchSessionWorkload extends Workload {
  private static final long NOT_SENT = -1;

  private final List<TopicPartition> partitions;
  private final long[] positions;

  /** The positions that the broker's session holds. */
  private final long[] sentPositions;

  private int sessionBrokerId;
  private int sessionId;
  private int sessionEpoch;

  FetchSessionWorkload(SimulatedCluster cluster, List<TopicPartition> partitions) {
    super("session-consumer", cluster);
    this.partitions = partitions;
    this.positions = new long[partitions.size()];
    this.sentPositions = new long[partitions.size()];
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partitions.getFirst(), callback);
  }

  @Override
  void startOperation(Leader target) {
    if (target.brokerId() != sessionBrokerId) {
      sessionBrokerId = target.brokerId();
      sessionId = 0;
    }
    sessionEpoch = sessionId == 0 ? 0 : sessionEpoch;
    int maxBytes = random.nextInt(1, 65_536);
    var topic = new FetchRequestData.FetchTopic().setTopic(partitions.getFirst().topic());
    if (sessionEpoch == 0) {
      Arrays.fill(sentPositions, NOT_SENT);
    }
    // Some sessions start with the first partition alone and grow, which can exceed the cache.
    int partitionCount = sessionEpoch == 0 && random.nextInt(4) == 0 ? 1 : positions.length;
    for (int index = 0; index < partitionCount; index++) {
      if (sentPositions[index] != positions[index]) {
        sentPositions[index] = positions[index];
        topic
            .partitions()
            .add(
                new FetchRequestData.FetchPartition()
                    .setPartition(index)
                    .setFetchOffset(positions[index])
                    .setPartitionMaxBytes(maxBytes));
      }
    }
    var request =
        new FetchRequestData()
            .setSessionId(sessionId)
            .setSessionEpoch(sessionEpoch)
            .setMaxWaitMs(100)
            .setMinBytes(1)
            .setMaxBytes(maxBytes)
            .setTopics(topic.partitions().isEmpty() ? List.of() : List.of(topic));
    client.sendCheckedRequest(
        sessionBrokerId,
        request,
        12,
        FetchResponseData.class,
        FetchResponseData::errorCode,
        this::handleOutcome);
  }

  private void handleOutcome(Outcome<FetchResponseData> outcome) {
    if (!outcome.isSuccess()) {
      // The next request is a full one, which also closes the session if it still exists.
      sessionEpoch = 0;
      finishOperation(outcome);
      return;
    }
    sessionId = outcome.getResult().sessionId();
    sessionEpoch++;
    for (var topic : outcome.getResult().responses()) {
      for (var result : topic.partitions()) {
        int index = result.partitionIndex();
        if (result.errorCode() == Errors.NONE.code()) {
          positions[index] +=
              client.recordFetch(partitions.get(index), positions[index], result).size();
        } else if (result.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
          resetPosition(index);
          return;
        }
      }
    }
    finishOperation(
        positions[0] > sentPositions[0]
            ? outcome
            : new Outcome<>(Errors.OFFSET_NOT_AVAILABLE, null));
  }

  private void resetPosition(int index) {
    sessionEpoch = 0;
    client.readStartOffset(
        sessionBrokerId,
        partitions.get(index),
        start -> {
          if (start.isSuccess()) {
            positions[index] = Math.max(positions[index], start.getResult());
            // After each pause, RecordDeletionWorkload could have raised the start offset again.
            startOperation(new Leader(sessionBrokerId, -1));
          } else {
            finishOperation(new Outcome<>(Errors.OFFSET_OUT_OF_RANGE, null));
          }
        });
  }
}
