package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.IncarnationHistory;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.LocalReplicas;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.QuorumSession;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.raft.RaftObserver;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.simulated.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A broker with the production observer and session, whose data plane is a set of fields. Its
 * fields stand for the disk, so they survive restarts.
 */
final class ScriptedBroker implements LocalReplicas {
  private static final int MIN_ISR = 2;

  final int id;
  final SimulatedMachine machine;
  long walPosition;
  long syncStallNanos;
  boolean isWalSynced = true;
  int[] reachablePeerIds = {};
  int[] unreachablePeerIds = {};
  ReplicaPosition position = new ReplicaPosition(0, 100, false);

  /** Whether this broker, as a leader, proposes every active replica for the ISR. */
  boolean expandsIsrs = true;

  private final Settings settings;
  private @Nullable RunningProcess process;

  private record RunningProcess(EventLoop loop, MetadataView metadata, QuorumSession session) {}

  ScriptedBroker(int id, SimulatedMachine machine, Settings clusterSettings) {
    this.id = id;
    this.machine = machine;
    this.settings =
        clusterSettings
            .withValue("node.id", Integer.toString(id))
            .withValue(
                "listeners",
                "PLAINTEXT://%s:9092,INTERNAL://%s"
                    .formatted(machine.getHost(), machine.getInternalEndpoint()));
  }

  void startProcess() {
    process =
        machine.start(
            runtime -> {
              EventLoop loop = runtime.createEventLoop("main");
              NodeIdentity identity =
                  NodeIdentity.loadOrCreate(
                      runtime.getDisk(), NodeIdentity.Role.BROKER, id, loop.getRandom());
              var history = new IncarnationHistory(runtime, loop, identity, walPosition);
              MetadataLoader loader = new MetadataLoader(loop);
              loader.addListener(
                  ListenerStage.FEATURE_LEVEL,
                  delta -> runtime.setFeatureLevel(delta.image().getFeatures().level()));
              QuorumSession session =
                  new QuorumSession(
                      runtime,
                      loop,
                      settings,
                      identity,
                      history,
                      loader,
                      RaftObserver.start(runtime, settings, identity, loop, loader));
              session.start(this);
              RunningProcess started = new RunningProcess(loop, loader, session);
              scheduleExpansion(started);
              return started;
            });
  }

  ControllerSession getSession() {
    return Objects.requireNonNull(process).session();
  }

  ClusterImage getImage() {
    return Objects.requireNonNull(process).metadata().getImage();
  }

  /** Starts an operation on the main loop, and returns a list that receives its result. */
  <T extends @Nullable Object> List<T> startOperation(
      BiConsumer<ControllerSession, Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    Objects.requireNonNull(process)
        .loop()
        .execute(() -> operation.accept(getSession(), results::add));
    return results;
  }

  /** Builds a proposal from this broker's image. */
  IsrProposal createProposal(PartitionId partitionId, int... isr) {
    PartitionState state = Objects.requireNonNull(getImage().getPartition(partitionId));
    return new IsrProposal(
        partitionId,
        state.leaderEpoch(),
        state.partitionEpoch(),
        Arrays.stream(isr)
            .mapToObj(
                brokerId ->
                    new IsrProposal.Member(
                        brokerId,
                        Objects.requireNonNull(getImage().getBroker(brokerId)).brokerEpoch(),
                        /* walPosition= */ 0))
            .toList());
  }

  private void scheduleExpansion(RunningProcess running) {
    running
        .loop()
        .schedule(
            TimeUnit.MILLISECONDS.toNanos(100),
            () -> {
              List<IsrProposal> proposals =
                  expandsIsrs
                          && running.session().getBrokerEpoch() != ControllerSession.UNREGISTERED
                      ? planExpansions()
                      : List.of();
              if (proposals.isEmpty()) {
                scheduleExpansion(running);
              } else {
                running.session().proposeIsrChanges(proposals, _ -> scheduleExpansion(running));
              }
            });
  }

  private List<IsrProposal> planExpansions() {
    ClusterImage image = getImage();
    List<IsrProposal> proposals = new ArrayList<>();
    for (PartitionId partitionId : image.listPartitionsOfBroker(id)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      int[] activeIds =
          Arrays.stream(state.replicas())
              .filter(
                  brokerId ->
                      Objects.requireNonNull(image.getBroker(brokerId)).state()
                          == BrokerRegistration.State.ACTIVE)
              .toArray();
      if (state.leaderId() == id
          && (activeIds.length > Integer.bitCount(state.isrMask())
              || (state.elrMask() != 0 && activeIds.length >= MIN_ISR))) {
        proposals.add(createProposal(partitionId, activeIds));
      }
    }
    return proposals;
  }

  @Override
  public long getSyncedWalPosition() {
    return walPosition;
  }

  @Override
  public int findLastLeaderEpoch() {
    return -1;
  }

  @Override
  public boolean hasLostSyncedData() {
    return false;
  }

  @Override
  public long getLastSyncNanos() {
    return 0;
  }

  @Override
  public boolean isDiskNearlyFull() {
    return false;
  }

  @Override
  public long getSyncStallNanos() {
    return syncStallNanos;
  }

  @Override
  public List<PeerObservation> listPeerObservations() {
    var alive = new Observation(Observation.Status.ALIVE, 0);
    var lost = new Observation(Observation.Status.DISCONNECTED, TimeUnit.SECONDS.toNanos(10));
    return Stream.concat(
            Arrays.stream(reachablePeerIds)
                .mapToObj(peerId -> new PeerObservation(peerId, alive, false)),
            Arrays.stream(unreachablePeerIds)
                .mapToObj(peerId -> new PeerObservation(peerId, lost, false)))
        .toList();
  }

  @Override
  public void waitForSync(Runnable callback) {
    if (isWalSynced) {
      callback.run();
    } else {
      Objects.requireNonNull(process)
          .loop()
          .schedule(TimeUnit.MILLISECONDS.toNanos(10), () -> waitForSync(callback));
    }
  }

  @Override
  public ReplicaPosition describeReplica(PartitionId partitionId) {
    return position;
  }
}
