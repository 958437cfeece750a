package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.leadership.BrokerTransitions;
import io.quorumlog.controller.leadership.IsrChanges;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Plans, encodes and applies the loss of a broker on a worker, and discards the result. Otherwise
 * the first real loss would load, link and interpret that code while clients wait. Images are
 * immutable, so this changes nothing. It is repeated whenever the partition count has doubled. The
 * first run is preceded by a {@link RequestWarmup}.
 */
final class FencingWarmup {
  /** Enough partition changes for the JIT compiler to compile the per-partition code. */
  private static final int TARGET_CHANGE_COUNT = 10_000;

  private static final int MAX_RUN_COUNT = 20;

  private final EventLoop loop;
  private final Settings settings;
  private final Worker worker;
  private int warmedPartitionCount;
  private boolean running;

  FencingWarmup(EventLoop loop, Settings settings) {
    this.loop = loop;
    this.settings = settings;
    this.worker = loop.createWorker("warmup");
  }

  void handleImage(ClusterImage image) {
    if (running || image.getPartitionCount() <= 2L * warmedPartitionCount) {
      return;
    }
    running = true;
    if (warmedPartitionCount == 0) {
      worker.submit(
          new RequestWarmup(settings, image, loop.getRandom().nextLong())::rehearseRequests,
          _ -> {},
          FencingWarmup::throwUnchecked);
    }
    warmedPartitionCount = image.getPartitionCount();
    worker.submit(
        () -> planBrokerLosses(image), _ -> running = false, FencingWarmup::throwUnchecked);
  }

  private static void throwUnchecked(IOException failure) {
    throw new UncheckedIOException(failure);
  }

  private static int planBrokerLosses(ClusterImage image) {
    List<BrokerRegistration> brokers = List.copyOf(image.getBrokers());
    int changeCount = 0;
    for (int run = 0;
        run < MAX_RUN_COUNT && changeCount < TARGET_CHANGE_COUNT && !brokers.isEmpty();
        run++) {
      BrokerTransitions transitions = new BrokerTransitions(image, _ -> 0);
      transitions.changeState(
          brokers.get(run % brokers.size()), BrokerRegistration.State.FENCED, 0);
      List<MetadataRecord> records =
          MetadataBatches.decode(MetadataBatches.encode(transitions.buildRecords()));
      MetadataDelta delta = image.applyRecords(image.getEndOffset() + 1, records);
      PartitionTracker tracker = new PartitionTracker();
      tracker.applyDelta(delta, 0);
      confirmIsrs(delta, tracker);
      changeCount += BatchSummary.summarizeRecords(records).changedCount();
    }
    return changeCount;
  }

  /**
   * Decodes, decides and applies the confirmations with which the leaders answer {@code fencing}.
   */
  private static void confirmIsrs(MetadataDelta fencing, PartitionTracker tracker) {
    ClusterImage image = fencing.image();
    Map<Integer, List<IsrProposal>> proposalsByLeaderId = new TreeMap<>();
    for (PartitionId partitionId : fencing.changedPartitions()) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      proposalsByLeaderId
          .computeIfAbsent(state.leaderId(), _ -> new ArrayList<>())
          .add(IsrProposal.create(image, partitionId, state, state.isrMask()));
    }
    proposalsByLeaderId.forEach(
        (leaderId, proposals) -> {
          BrokerRegistration leader = image.getBroker(leaderId);
          if (leader != null) {
            var request =
                new ControllerRequest.ChangeIsrs(leaderId, leader.brokerEpoch(), proposals);
            ControllerRequest.Envelope.CODEC.decodeFromBytes(
                ControllerRequest.Envelope.CODEC.encodeToBytes(
                    new ControllerRequest.Envelope(
                        0, new ControllerRequest.Origin(0, new UUID(0, 0), 0), request)));
            Decision<ControllerResponse> decision =
                IsrChanges.decideProposals(image, tracker::getLeaderCount, request);
            ControllerResponse.Envelope.CODEC.encodeToBytes(
                new ControllerResponse.Envelope(0, 0, decision.response()));
            tracker.applyDelta(image.applyRecords(image.getEndOffset() + 1, decision.records()), 0);
          }
        });
  }
}
