package io.quorumlog.tier;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.LogStore;

/** What the storage tier uses of the rest of the broker. */
public record TierEnvironment(
    NodeRuntime runtime,
    EventLoop loop,
    Settings settings,
    MetadataView metadata,
    ControllerSession session,
    Replicas replicas,
    LogStore store,
    TierMemory memory) {
  private static final int PROOF_SWEEP_COUNT = 3;

  /** Returns whether this is the active broker with the lowest id, which does the shared work. */
  boolean isCollector() {
    return metadata.getImage().getBrokers().stream()
        .filter(broker -> broker.state() == BrokerRegistration.State.ACTIVE)
        .limit(1)
        .anyMatch(broker -> broker.brokerId() == settings.get(NodeSettings.NODE_ID));
  }

  /** Returns whether the store may have the objects of {@link FeatureLevels#TIER_PROOFS}. */
  boolean hasTierProofs() {
    return metadata.getImage().getFeatures().level() >= FeatureLevels.TIER_PROOFS;
  }

  /** Returns whether what the store has shown at {@code observedNanos} still counts as proof. */
  boolean isRecent(long observedNanos) {
    return loop.getNanos() - observedNanos
        <= PROOF_SWEEP_COUNT * settings.get(TierSettings.TASK_INTERVAL).toNanos()
            + TierSweep.BARRIER_TIMEOUT_NANOS;
  }
}
