package io.quorumlog.controller;

import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.balancer.QueuedMove;
import io.quorumlog.controller.placement.PlacementLoad;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.load.LoadReport;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides the administrative requests that brokers forward. Runs on the active controller's event
 * loop.
 */
public interface AdminOperations {
  /**
   * Decodes and decides one request.
   *
   * @throws io.quorumlog.common.wire.MalformedMessageException if {@code request} cannot be decoded
   */
  Decision<byte[]> decideRequest(ClusterImage image, ReplicaAnswers answers, byte[] request);

  /** Returns the records that create the initial user if it is due, or none. */
  List<MetadataRecord> planInitialUser(ClusterImage image);

  /**
   * Returns the records that store the topic defaults and create the offsets topic if they are due,
   * or none. Called periodically.
   */
  List<MetadataRecord> planInternalTopics(ClusterImage image);

  /** Follows the configuration file, also on a standby. */
  void handleConfigReload(Settings settings);

  /** Called when this controller becomes active, with the counters of the committed image. */
  void handleActivation(PlacementLoad committedLoad);

  /** Sets the unfenced brokers that reach no controller. They would not learn of a new replica. */
  void setSilentBrokers(Set<Integer> brokerIds);

  /** Follows the committed image, also on a standby. */
  void applyDelta(MetadataDelta delta, long nowNanos);

  /**
   * Returns the records that start the replica repairs which are due, or none. Called periodically.
   */
  List<MetadataRecord> planRepairs(
      ClusterImage image, IntFunction<@Nullable LoadReport> reportsByBrokerId, long nowNanos);

  /** Returns the records that start those of the balancer's moves which are still valid. */
  List<MetadataRecord> planMoves(ClusterImage image, List<QueuedMove> moves);

  /** Returns the records that store the cells of new brokers, or none. */
  List<MetadataRecord> planCells(ClusterImage image);
}
