package io.quorumlog.raft;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SharedMemory;
import io.quorumlog.simulated.SimulatedMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** A voter or an observer with the application that a test drives. */
final class SimulatedNode {
  final int nodeId;
  final SimulatedMachine machine;
  SimulatedQuorum quorum;
  private final boolean isVoter;
  private final ArrayDeque<byte[]> outstandingPayloads = new ArrayDeque<>();

  /** The voter changes that this process has requested and that have no result yet. */
  final List<VoterChange> pendingChanges = new ArrayList<>();

  SafetyChecker checker;
  NodeRuntime processRuntime;
  HashingStateMachine state;
  Voter voter;
  Observer observer;
  int epoch;
  int leaderId = Voter.NO_LEADER;

  /** Whether this process has caught up with an entry that was appended after its start. */
  boolean isVerified;

  Settings settings;
  Set<Integer> voterIds = Set.of();
  private EventLoop loop;
  private int payloadCountAtStart;

  SimulatedNode(SimulatedQuorum quorum, int nodeId, boolean isVoter) {
    this(quorum, nodeId, isVoter, quorum.getHost(nodeId));
  }

  SimulatedNode(SimulatedQuorum quorum, int nodeId, boolean isVoter, String host) {
    this.quorum = quorum;
    this.nodeId = nodeId;
    this.isVoter = isVoter;
    checker = quorum.checker;
    machine = quorum.simulator.addMachine(host);
    machine.setNodeId(nodeId);
  }

  void startProcess() {
    leaderId = Voter.NO_LEADER;
    outstandingPayloads.clear();
    pendingChanges.clear();
    isVerified = false;
    payloadCountAtStart = quorum.getPayloadCount();
    state = new HashingStateMachine(this::handleStateChange, this::handleEntry);
    machine.start(
        process -> {
          processRuntime = process;
          process.setFeatureLevel(FeatureLevels.LATEST);
          NodeRuntime runtime = new ObservedRuntime(process);
          loop = runtime.createEventLoop("application");
          NodeIdentity.Role role =
              isVoter ? NodeIdentity.Role.CONTROLLER : NodeIdentity.Role.BROKER;
          NodeIdentity identity = new NodeIdentity(role, nodeId, new UUID(1, nodeId));
          if (isVoter) {
            voter =
                RaftVoter.start(
                    runtime,
                    settings == null ? quorum.settings : settings,
                    identity,
                    loop,
                    state,
                    this::handleLeaderChange);
            voter.watchVoters(endpoints -> voterIds = endpoints.keySet());

          } else {
            observer =
                RaftObserver.start(
                    runtime,
                    (settings == null ? quorum.settings : settings)
                        .withValue(
                            NodeSettings.LISTENERS.key(),
                            "INTERNAL://" + machine.getInternalEndpoint()),
                    identity,
                    loop,
                    state);
          }
          return this;
        });
  }

  void restartProcess() {
    machine.crash();
    startProcess();
  }

  QuorumState readStoredState() {
    // The format version precedes the value.
    return WireCodec.forType(QuorumState.class)
        .decode(
            Unpooled.wrappedBuffer(machine.getDisk().readDurableBytes("metadata/quorum-state"))
                .skipBytes(Integer.BYTES),
            StoredLevels.IMPLICIT_LEVEL);
  }

  boolean isLeader() {
    return machine.isRunning() && leaderId == nodeId;
  }

  /** Runs {@code task} on the application's loop. */
  void execute(Runnable task) {
    loop.execute(task);
  }

  void appendEntry(byte[] payload) {
    execute(
        () -> {
          if (isLeader()) {
            outstandingPayloads.add(payload);
            voter.appendEntry(epoch, payload);
          }
        });
  }

  void confirmLeadership(Consumer<Boolean> callback) {
    execute(
        () -> {
          int confirmedEpoch = epoch;
          int latestEpoch = checker.getLatestEpoch();
          voter.confirmLeadership(
              confirmedEpoch,
              isConfirmed -> {
                if (isConfirmed) {
                  checker.checkConfirmation(confirmedEpoch, latestEpoch);
                }
                callback.accept(isConfirmed);
              });
        });
  }

  void resignLeadership(int successorId) {
    execute(() -> voter.resign(epoch, successorId));
  }

  void changeWitnesses(List<SimulatedNode> witnesses) {
    List<Integer> witnessIds = witnesses.stream().map(node -> node.nodeId).toList();
    execute(() -> voter.changeWitnesses(epoch, witnessIds));
  }

  private void handleStateChange(HashingStateMachine changed) {
    checker.checkState(changed.clusterId, changed.endOffset, changed.hash);
  }

  private void handleEntry(byte[] payload) {
    // A broker has caught up once it applies its registration, which it sends after its start.
    if (!isVoter && !isVerified && SimulatedQuorum.parseNumber(payload) > payloadCountAtStart) {
      isVerified = true;
      observer.markCaughtUp();
    }
    if (leaderId == nodeId) {
      if (!Arrays.equals(outstandingPayloads.poll(), payload)) {
        throw new AssertionError(
            "leaderId=%d applied an entry that is not its oldest append".formatted(nodeId));
      }
      quorum.acknowledgedCount++;
    }
  }

  private void handleLeaderChange(int newEpoch, int newLeaderId) {
    epoch = newEpoch;
    leaderId = newLeaderId;
    outstandingPayloads.clear();
    if (newLeaderId == nodeId) {
      checker.checkActivation(newEpoch, nodeId);
    }
  }

  /** Notices when the voter becomes verified. */
  private final class ObservedRuntime implements NodeRuntime {
    private final NodeRuntime process;

    ObservedRuntime(NodeRuntime process) {
      this.process = process;
    }

    @Override
    public EventLoop createEventLoop(String name) {
      return process.createEventLoop(name);
    }

    @Override
    public int getFeatureLevel() {
      return process.getFeatureLevel();
    }

    @Override
    public Disk getDisk() {
      return process.getDisk();
    }

    @Override
    public SharedMemory getSharedMemory() {
      return process.getSharedMemory();
    }

    @Override
    public void countEvent(String eventName) {
      isVerified |= eventName.equals("raft.voter_verified");
      process.countEvent(eventName);
    }

    @Override
    public void halt(Throwable cause) {
      process.halt(cause);
    }
  }
}
