package io.quorumlog.verify.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.quorumlog.harness.check.TransactionLedger;
import java.util.List;

/**
 * One entry of a history. Times are microseconds since the run began, and partitions are those of
 * the test topic.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** What a client knows about a request. */
  enum Outcome {
    ACKNOWLEDGED,
    /** The broker answered with an error. A refused write may still be in the log. */
    REFUSED,
    /** No answer arrived. */
    UNKNOWN
  }

  /**
   * A write of the unique {@code value}, whose upper 32 bits name the writer and whose lower bits
   * count its writes.
   *
   * @param brokerId the broker that was asked, or {@link #STOCK_CLIENT} for an idempotent stock
   *     producer
   */
  record Write(
      long startMicros,
      long endMicros,
      int brokerId,
      int acks,
      int partition,
      long value,
      Outcome outcome,
      String error,
      long offset)
      implements Event {
    public static final int STOCK_CLIENT = -1;

    @JsonIgnore
    public int getWriterId() {
      return (int) (value >>> Integer.SIZE);
    }
  }

  /** A record that {@code reader}, a consumer group or a direct fetcher, received. */
  record Delivery(long endMicros, String reader, int partition, long offset, long value)
      implements Event {}

  /** A broker's successful answer to a request for the latest offset. */
  record EndOffsetRead(
      long startMicros, long endMicros, int brokerId, int partition, long endOffset)
      implements Event {}

  /** A commit of {@code offset}. Each group has one committer, whose offsets increase. */
  record OffsetCommit(
      long startMicros, long endMicros, int brokerId, String group, long offset, Outcome outcome)
      implements Event {}

  /**
   * A broker's successful answer to a request for the committed offset, which is -1 if there is
   * none.
   */
  record OffsetRead(long startMicros, long endMicros, int brokerId, String group, long offset)
      implements Event {}

  /** The creation of the marker topic {@code markerId}, which stands for any metadata change. */
  record MarkerCreation(
      long startMicros, long endMicros, int brokerId, int markerId, Outcome outcome)
      implements Event {}

  /**
   * A Metadata response that differs from the broker's previous one.
   *
   * @param markerIds the marker topics, ascending
   * @param incompleteMarkerIds marker topics that lack some of their partitions
   */
  record MetadataRead(
      long endMicros,
      int brokerId,
      List<Leadership> partitions,
      int[] markerIds,
      int[] incompleteMarkerIds)
      implements Event {}

  /** One partition in a {@link MetadataRead}. */
  record Leadership(int leaderId, int leaderEpoch) {}

  /**
   * A new stock producer wrote a record and a new consumer group read it, or one of them timed out.
   */
  record ClientStart(long startMicros, long endMicros, boolean succeeded) implements Event {}

  /**
   * A fault, injected into a healthy cluster between {@code startMicros} and {@code
   * injectedMicros}.
   *
   * @param undoneMicros when the undoing began
   * @param recoveredMicros when the cluster was healthy again, or -1 if it never was
   */
  record FaultEpisode(
      String name,
      Scope scope,
      List<Integer> nodeIds,
      long startMicros,
      long injectedMicros,
      long undoneMicros,
      long recoveredMicros)
      implements Event {}

  /** Which nodes a fault affects, and so which promises it exercises. */
  enum Scope {
    BROKERS,
    ACTIVE_CONTROLLER,
    STANDBY_CONTROLLER,
    CONTROLLER_MAJORITY,
    MIXED,
    /** One node is restarted gracefully with another release. */
    ROLLING_UPGRADE
  }

  /**
   * An operator's procedure, which started shortly before a fault.
   *
   * @param errors the failures and refusals after which it was repeated
   */
  record Operation(
      String name, long startMicros, long endMicros, boolean completed, List<String> errors)
      implements Event {}

  /** A new instance of an exactly-once pipeline. */
  record PipelineStart(TransactionLedger.Start start) implements Event {}

  /** A pipeline's transaction, as its producer saw it. */
  record TransactionEnd(TransactionLedger.Transaction transaction) implements Event {}

  /** The exception that ended an instance of a pipeline. */
  record PipelineFailure(long endMicros, String pipeline, String error) implements Event {}

  /** A record of the pipelines' topic that the {@code read_committed} consumer received. */
  record CommittedDelivery(int partition, String value) implements Event {}

  /** The pipelines' topic and offsets after the faults ended. */
  record FinalTransactions(TransactionLedger.FinalState state) implements Event {}

  /** A node's process ended although no fault stopped it. */
  record UnexpectedExit(long endMicros, int nodeId) implements Event {}

  /** A record of the log as read after the faults ended. */
  record FinalRecord(int partition, long offset, int leaderEpoch, long value) implements Event {}

  /** When the final checks began, and the groups that must have received every record. */
  record FinalPhase(long startMicros, List<String> groups) implements Event {}
}
