package io.quorumlog.controller;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.controller.admin.SecurityAdministration;
import io.quorumlog.controller.admin.TopicAdministration;
import io.quorumlog.controller.admin.TopicSettings;
import io.quorumlog.controller.balancer.Balancer;
import io.quorumlog.controller.balancer.BalancerService;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.liveness.FencingDecision;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.load.LoadReports;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.RaftVoter;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller process. As a standby it applies the committed log and records heartbeats, so
 * becoming active loads nothing: it only creates a {@link Leadership}.
 */
public final class ControllerNode implements Node {
  /** Every key that a controller accepts. */
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              NodeSettings.CONTROLLER_SETTINGS,
              NodeSettings.SECURITY_SETTINGS,
              SecurityAdministration.SETTINGS,
              RaftSettings.ALL,
              ControllerSettings.ALL,
              List.<Setting<?>>of(LoadReport.INTERVAL, Balancer.MIN_LOAD),
              TopicSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  private final int nodeId;
  private final ControllerContext context;

  private final LoadReports loadReports;
  private final BalancerService balancer;
  private ControllerObserver observer = new ControllerObserver() {};
  private @Nullable Leadership leadership;

  /**
   * The requests that wait between a won election and the activation, at most one per connection.
   * Null at other times.
   */
  private @Nullable List<Runnable> heldRequests;

  private ControllerNode(NodeRuntime runtime, Settings settings) {
    this.nodeId = settings.get(NodeSettings.NODE_ID);
    ControllerConfig config = ControllerConfig.parseSettings(settings);
    EventLoop loop = runtime.createEventLoop("controller");
    NodeIdentity identity =
        NodeIdentity.loadOrCreate(
            runtime.getDisk(), NodeIdentity.Role.CONTROLLER, nodeId, loop.getRandom());
    var heaps = new NodeHeaps(nodeId, runtime.getMaxHeapBytes());
    AdminOperations adminOperations =
        new TopicAdministration(settings, loop.getRandom(), heaps, loop::getNanos);
    this.loadReports = new LoadReports(runtime.createEventLoop("balancer"), settings);
    this.balancer =
        new BalancerService(loadReports, settings, TopicSettings.parsePlacement(settings), heaps);
    MetadataLoader loader = new MetadataLoader(loop, NodeSettings.getSupportedLevels(settings));
    loader.addListener(
        ListenerStage.FEATURE_LEVEL,
        delta -> runtime.setFeatureLevel(delta.image().getFeatures().level()));
    loader.addListener(this::handleDelta);
    LivenessMonitor liveness =
        new LivenessMonitor(
            runtime.createEventLoop("heartbeat"),
            loop,
            nodeId,
            config.livenessTimeouts(),
            loader.getImage(),
            heaps,
            new LivenessEvents());
    Voter voter =
        RaftVoter.start(
            runtime,
            settings,
            identity,
            loop,
            new CommitNotifier(loader, () -> leadership),
            new LeaderEvents());
    Set<Integer> voterIds = new HashSet<>();
    voter.watchVoters(
        voters -> {
          voterIds.clear();
          voterIds.addAll(voters.keySet());
          liveness.setVoters(voters);
          heaps.setVoterIds(voters.keySet());
        });
    this.context =
        new ControllerContext(
            runtime,
            loop,
            config,
            voter,
            voterIds,
            loader,
            new PartitionTracker(),
            new PartitionChangeLog(loop.createWorker("change-log")),
            liveness,
            new DeletedTopicNames(loop, loader, liveness),
            loadReports,
            adminOperations,
            isStopConfirmed(runtime.getDisk()));

    loop.getNetwork().serve(Service.CONTROLLER, RequestHandler::new);
    loop.getNetwork()
        .serve(
            Service.NODE_HEALTH,
            new ControllerHealthService(
                    voter, ProcessDescription.describeProcess(settings, loop.getWallClockMillis()))
                ::acceptConnection);
    loop.execute(() -> RequestPathLinker.linkRequestPath(adminOperations));
  }

  /**
   * Starts a controller.
   *
   * @throws StartupException if the settings or the data directory are unusable
   */
  public static ControllerNode start(NodeRuntime runtime, Settings settings) {
    return new ControllerNode(runtime, settings);
  }

  /**
   * Returns the committed metadata. Like the other accessors, it is confined to the controller's
   * loop.
   */
  public MetadataView getMetadataView() {
    return context.committed();
  }

  public boolean isActive() {
    return leadership != null;
  }

  public EventLoop getLoop() {
    return context.loop();
  }

  public void setObserver(ControllerObserver observer) {
    this.observer = observer;
  }

  /** Reports the latest heartbeat of each registered broker process, by broker id. */
  public void collectContacts(Consumer<Map<Integer, BrokerContact>> callback) {
    context.liveness().collectContacts(callback);
  }

  /** Returns the brokers' load reports, which have an event loop of their own. */
  public LoadReports getLoadReports() {
    return loadReports;
  }

  /** Returns the balancer, whose status is confined to the loop of the load reports. */
  public BalancerService getBalancer() {
    return balancer;
  }

  public Voter getVoter() {
    return context.voter();
  }

  /** Returns the leader epoch in which this controller is active, or nothing for a standby. */
  public OptionalInt getActiveEpoch() {
    return leadership == null ? OptionalInt.empty() : OptionalInt.of(leadership.getLeaderEpoch());
  }

  @Override
  public void handleConfigReload(Settings settings) {
    context.loop().execute(() -> context.adminOperations().handleConfigReload(settings));
  }

  @Override
  public void shutDown(Runnable onStopped) {
    context.loop().execute(() -> context.voter().shutDown(onStopped));
  }

  private static boolean isStopConfirmed(Disk disk) {
    try {
      return disk.containsFile(StoredLevels.STOP_CONFIRMATION_FILE_NAME);
    } catch (IOException e) {
      throw new StartupException("cannot read %s: %s".formatted(disk.getPath(), e), e);
    }
  }

  private void handleLeaderChange(int leaderEpoch, int leaderId) {
    if (leadership != null) {
      LOG.info(
          "Controller {} is no longer active in leaderEpoch={}",
          nodeId,
          leadership.getLeaderEpoch());
      leadership.close();
      leadership = null;
    }
    context.liveness().handleLeaderChange(leaderEpoch, leaderId);
    observer.handleLeaderChange(leaderEpoch, leaderId);
    if (leaderId == nodeId) {
      leadership = new Leadership(context, leaderEpoch);
      LOG.info(
          NodeEvent.CONTROLLER_ACTIVATED.getMarker(),
          "Controller {} is active in leaderEpoch={} at endOffset={}",
          nodeId,
          leaderEpoch,
          getMetadataView().getImage().getEndOffset());
      context.runtime().countEvent("controller.activated");
    }
    balancer.setActions(leadership == null ? null : leadership.createBalancerActions());
  }

  private void handleDelta(MetadataDelta delta) {
    context.tracker().applyDelta(delta, context.loop().getNanos());
    context.adminOperations().applyDelta(delta, context.loop().getNanos());
    context.liveness().handleDelta(delta);
    context.deletedNames().applyDelta(delta);
    balancer.setImage(delta.image());

    if (leadership != null) {
      leadership.handleDelta(delta);
    }
  }

  /** Lets the brokers' requests travel while the first entry of a won epoch commits. */
  private final class LeaderEvents implements Voter.LeaderListener {
    @Override
    public void handleElectionWon(int leaderEpoch) {
      heldRequests = new ArrayList<>();
      context.liveness().announceWonElection(leaderEpoch);
    }

    @Override
    public void handleLeaderChange(int leaderEpoch, int leaderId) {
      List<Runnable> requests = heldRequests == null ? List.of() : heldRequests;
      heldRequests = null;
      ControllerNode.this.handleLeaderChange(leaderEpoch, leaderId);
      requests.forEach(Runnable::run);
    }
  }

  private final class LivenessEvents implements LivenessMonitor.Listener {
    @Override
    public void handleDecision(int leaderEpoch, FencingDecision decision, Runnable onCommit) {
      if (leadership != null && leadership.getLeaderEpoch() == leaderEpoch) {
        observer.handleFailures(decision.failures());
        leadership.handleFencingDecision(decision, onCommit);
      }
    }

    @Override
    public void handleControllerStall(int leaderEpoch) {
      LOG.warn(
          "Resigning leaderEpoch={}, because the controller loop makes no progress", leaderEpoch);
      context.runtime().countEvent("controller.loop_stalled");
      // Safe on the heartbeat loop: it only passes a task to the Raft loop.
      context.voter().resign(leaderEpoch, Voter.NO_LEADER);
    }
  }

  /** Serves one broker's {@link Service#CONTROLLER} connection. */
  private final class RequestHandler implements ConnectionHandler {
    private final Connection connection;

    RequestHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      ControllerRequest.Envelope envelope = ControllerRequest.Envelope.CODEC.decodeFully(frame);
      context.liveness().recordProgress();
      if (heldRequests == null) {
        handleRequest(envelope);
        return;
      }
      context.runtime().countEvent("controller.request_held");
      connection.setReadEnabled(false);
      heldRequests.add(
          () -> {
            connection.setReadEnabled(true);
            handleRequest(envelope);
          });
    }

    private void handleRequest(ControllerRequest.Envelope envelope) {
      long requestId = envelope.requestId();
      if (leadership == null) {
        sendResponse(requestId, new ControllerResponse.Unavailable());
      } else {
        leadership.handleRequest(
            envelope.origin(), envelope.request(), response -> sendResponse(requestId, response));
      }
    }

    @Override
    public void handleWritable() {
      connection.setReadEnabled(true);
    }

    @Override
    public void handleClose(CloseReason reason) {}

    private void sendResponse(long requestId, ControllerResponse response) {
      connection.sendMessage(
          ControllerResponse.Envelope.CODEC,
          new ControllerResponse.Envelope(
              requestId, getMetadataView().getImage().getEndOffset(), response));
      if (!connection.isWritable()) {
        connection.setReadEnabled(false);
      }
    }
  }
}
