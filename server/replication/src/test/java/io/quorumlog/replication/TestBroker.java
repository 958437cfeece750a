package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.replication.manager.ReplicaManager;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.engine.WalLogStore;
import java.util.Objects;
import java.util.UUID;

/** One broker process with the real storage and replication, and no client protocol. */
record TestBroker(
    NodeRuntime runtime,
    int id,
    SimulatedMachine machine,
    EventLoop loop,
    LogStore store,
    ScriptedSession session,
    ReplicaManager replicas) {
  static TestBroker startBroker(
      int brokerId,
      SimulatedMachine machine,
      Settings settings,
      ScriptedController controller,
      UUID incarnationId,
      int featureLevel) {
    Settings brokerSettings = settings.withValue("node.id", Integer.toString(brokerId));
    return machine.start(
        runtime -> {
          EventLoop loop = runtime.createEventLoop("main");
          LogStore store = WalLogStore.open(runtime, loop, brokerSettings);
          runtime.setFeatureLevel(featureLevel);
          loop.execute(() -> store.raiseFeatureLevel(featureLevel));
          ScriptedSession session = new ScriptedSession(controller, loop, brokerId, incarnationId);
          return new TestBroker(
              runtime,
              brokerId,
              machine,
              loop,
              store,
              session,
              new ReplicaManager(runtime, loop, brokerSettings, store, session.metadata, session));
        });
  }

  Replica getReplica(PartitionId partitionId) {
    return Objects.requireNonNull(replicas.getReplica(partitionId));
  }

  ReadableLog getLog(PartitionId partitionId) {
    return getReplica(partitionId).getLog();
  }

  boolean isLeader(PartitionId partitionId) {
    Replica replica = replicas.getReplica(partitionId);
    return replica != null && replica.isLeader();
  }
}
