package io.quorumlog.broker;

import io.quorumlog.broker.admin.AdminApis;
import io.quorumlog.broker.admin.AdminSettings;
import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.load.LoadReporter;
import io.quorumlog.broker.operations.OperationsQueryHandler;
import io.quorumlog.broker.produce.ProducerIdHandler;
import io.quorumlog.broker.produce.ProducerIds;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.broker.security.AuthorizationBarrier;
import io.quorumlog.broker.security.ClientSecurity;
import io.quorumlog.broker.security.OAuthConfig;
import io.quorumlog.broker.security.SecuritySettings;
import io.quorumlog.broker.security.TokenVerifier;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.IncarnationHistory;
import io.quorumlog.controllerclient.QuorumSession;
import io.quorumlog.controllerclient.SessionSettings;
import io.quorumlog.coordinator.CoordinatorSettings;
import io.quorumlog.coordinator.GroupCoordinator;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.KafkaServer;
import io.quorumlog.protocol.ProtocolSettings;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.raft.Observer;
import io.quorumlog.raft.RaftObserver;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.replication.Replicas;
import io.quorumlog.replication.ReplicationSettings;
import io.quorumlog.replication.manager.ReplicaManager;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.ObjectStore;
import io.quorumlog.runtime.Service;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.engine.WalLogStore;
import io.quorumlog.tier.AbsentTier;
import io.quorumlog.tier.ObjectStoreTier;
import io.quorumlog.tier.StorageTier;
import io.quorumlog.tier.TierEnvironment;
import io.quorumlog.tier.TierMemory;
import io.quorumlog.tier.TierSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running broker. Its accessors may be used only on its event loop, or in the simulator. */
public final class BrokerNode implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerNode.class);

  private static final Setting<Duration> SHUTDOWN_HINT_PERIOD =
      Setting.ofMillis(
          "controlled.shutdown.leader.hint.ms",
          250,
          0,
          "How long a stopping broker keeps telling clients the new leaders.");

  private static final Setting<Integer> NETWORK_THREAD_COUNT =
      Setting.ofInt(
          "num.network.threads",
          3,
          0,
          64,
          "The most threads, up to half the cores, that take over socket I/O and TLS from a nearly saturated event loop. Large backlog responses always use them, or a quarter of the cores if that is more. 0 disables both.");

  /** Every key that a broker accepts. */
  public static final List<Setting<?>> SETTINGS =
      Stream.<List<Setting<?>>>of(
              NodeSettings.BROKER_SETTINGS,
              NodeSettings.SECURITY_SETTINGS,
              List.of(SHUTDOWN_HINT_PERIOD, SilentBrokerHandler.REBOOTSTRAPS_PRODUCERS),
              List.of(NETWORK_THREAD_COUNT, LoadReport.INTERVAL),
              ProtocolSettings.ALL,
              SecuritySettings.ALL,
              OAuthConfig.SETTINGS,
              RequestSettings.ALL,
              AdminSettings.ALL,
              CoordinatorSettings.ALL,
              ReplicationSettings.ALL,
              StorageSettings.ALL,
              TierSettings.ALL,
              SessionSettings.ALL,
              RaftSettings.ALL)
          .flatMap(List::stream)
          .distinct()
          .toList();

  private final int brokerId;
  private final EventLoop loop;
  private final NodeRuntime runtime;

  private final IncarnationHistory history;
  private final BrokerServices services;
  private final ClientSecurity security;
  private final Observer observer;
  private final GroupCoordinator coordinator;
  private final KafkaServer server;
  private final ClientGate clientGate;
  private final long shutdownHintNanos;

  /** The callers of {@link #shutDown} that wait for the broker to stop. */
  private final List<Runnable> stopCallbacks = new ArrayList<>();

  private boolean stopped;

  private BrokerNode(
      NodeRuntime runtime,
      Settings settings,
      @Nullable Function<EventLoop, ObjectStore> objectStoreFactory,
      @Nullable Function<OAuthConfig, TokenVerifier> tokenVerifierFactory) {
    TierMemory tierMemory =
        objectStoreFactory == null ? null : TierMemory.reserveHeap(runtime, settings);
    brokerId = settings.get(NodeSettings.NODE_ID);
    shutdownHintNanos = settings.get(SHUTDOWN_HINT_PERIOD).toNanos();
    loop = runtime.createEventLoop("broker");
    loop.allowNetworkThreads(settings.get(NETWORK_THREAD_COUNT));
    List<ClientListener> listeners = ClientListener.listAll(settings);
    listeners.forEach(listener -> ClientGate.checkBindable(loop, listener.bindEndpoint()));
    NodeIdentity identity =
        NodeIdentity.loadOrCreate(
            runtime.getDisk(), NodeIdentity.Role.BROKER, brokerId, loop.getRandom());

    this.runtime = runtime;
    LogStore store = WalLogStore.open(runtime, loop, settings);
    history = new IncarnationHistory(runtime, loop, identity, store.getRecoveredPosition());
    // This sync listener must be the first, because the later ones send acknowledgements.
    store.addSyncListener(() -> history.recordSync(store.getSyncedPosition()));
    MetadataLoader metadata =
        new MetadataLoader(
            loop,
            NodeSettings.getSupportedLevels(settings),
            ClusterImages.createEmptyForBroker(brokerId));
    metadata.addListener(
        ListenerStage.FEATURE_LEVEL,
        delta -> {
          int level = delta.image().getFeatures().level();
          runtime.setFeatureLevel(level);
          store.raiseFeatureLevel(level);
          history.raiseFeatureLevel(level);
        });
    security = new ClientSecurity(runtime, loop, settings, metadata, tokenVerifierFactory);
    observer = RaftObserver.start(runtime, settings, identity, loop, metadata);
    ControllerSession session =
        new QuorumSession(runtime, loop, settings, identity, history, metadata, observer);
    Replicas replicas = new ReplicaManager(runtime, loop, settings, store, metadata, session);
    loop.setInputSchedule(replicas::getNextInputNanos);
    StorageTier tier =
        objectStoreFactory == null || tierMemory == null
            ? new AbsentTier(loop)
            : new ObjectStoreTier(
                new TierEnvironment(
                    runtime, loop, settings, metadata, session, replicas, store, tierMemory),
                objectStoreFactory.apply(loop));
    services =
        new BrokerServices(
            runtime, loop, settings, metadata, session, replicas, store, new LoadMeter(), tier);

    var producerIds = new ProducerIds(services);
    long metadataWaitNanos = settings.get(AdminSettings.METADATA_WAIT).toNanos();
    coordinator =
        new GroupCoordinator(
            runtime,
            loop,
            settings,
            metadata,
            action -> session.waitForCurrentMetadata(metadataWaitNanos, _ -> action.run()),
            replicas,
            security,
            producerIds::issueId);
    loop.getNetwork().serve(Service.TRANSACTIONS, coordinator::acceptConnection);
    List<ApiBinding<?>> bindings =
        new ArrayList<>(
            PartitionApis.createBindings(
                services,
                new ProducerIdHandler(producerIds, coordinator::initTransactionalProducer),
                coordinator.getTransactionVerifier(),
                coordinator.getForcedAborts()));
    coordinator
        .getApiBindings()
        .forEach(binding -> bindings.add(services.loadMeter().observeGroups(binding)));
    var adminApis =
        new AdminApis(
            runtime,
            loop,
            settings,
            metadata,
            session,
            replicas,
            security::enforcesAcls,
            tier.isConfigured(),
            SETTINGS,
            new OperationsQueryHandler(services, observer)::handleRequest);
    bindings.addAll(adminApis.getApiBindings());
    server =
        new KafkaServer(
            runtime,
            loop,
            settings,
            metadata::getClusterId,
            security.secureBindings(
                bindings,
                new AuthorizationBarrier(session, settings.get(AdminSettings.REQUEST_TIMEOUT))));
    metadata.addListener(
        delta -> {
          runtime.setMetadataBytes(MetadataFootprint.estimateImage(delta.image()));
          BrokerConfigs configs = delta.image().getBrokerConfigs();
          if (!configs.equals(delta.previousImage().getBrokerConfigs())) {
            server.setConnectionLimits(configs.applyOverrides(brokerId, settings));
          }
        });
    server.setFeatureDescriber(adminApis::describeFeatures);
    clientGate = new ClientGate(services, server, listeners, security);

    SilentBrokerHandler.startHandling(services, server);
    LoadReporter.startReporting(services, observer);
    session.start(replicas);
  }

  /**
   * Recovers the data directory, which blocks, and starts joining the cluster. Clients are served
   * once the controllers have activated the broker.
   *
   * @throws StartupException if the configuration, a port or the data directory is unusable
   */
  public static BrokerNode start(NodeRuntime runtime, Settings settings) {
    return new BrokerNode(runtime, settings, null, null);
  }

  /** Like {@link #start}, with a storage tier in the store that the factory opens for the loop. */
  public static BrokerNode startWithTier(
      NodeRuntime runtime, Settings settings, Function<EventLoop, ObjectStore> objectStoreFactory) {
    return new BrokerNode(runtime, settings, objectStoreFactory, null);
  }

  /** Like {@link #startWithTier}, with an optional tier and with support for OAUTHBEARER. */
  public static BrokerNode startWithTokenVerifier(
      NodeRuntime runtime,
      Settings settings,
      @Nullable Function<EventLoop, ObjectStore> objectStoreFactory,
      Function<OAuthConfig, TokenVerifier> tokenVerifierFactory) {
    return new BrokerNode(runtime, settings, objectStoreFactory, tokenVerifierFactory);
  }

  public MetadataView getMetadataView() {
    return services.metadata();
  }

  public EventLoop getLoop() {
    return loop;
  }

  public KafkaServer getServer() {
    return server;
  }

  public GroupCoordinator getCoordinator() {
    return coordinator;
  }

  public boolean isQuorumReachable() {
    return services.session().isQuorumReachable();
  }

  public LogStore getLogStore() {
    return services.store();
  }

  public StorageTier getTier() {
    return services.tier();
  }

  public Replicas getReplicas() {
    return services.replicas();
  }

  /** Returns this process's broker epoch, or {@link ControllerSession#UNREGISTERED}. */
  public long getBrokerEpoch() {
    return services.session().getBrokerEpoch();
  }

  public boolean isServingClients() {
    return clientGate.isOpen();
  }

  @Override
  public void handleConfigReload(Settings settings) {
    var endpoints = settings.get(NodeSettings.VOTERS);
    loop.execute(() -> observer.setBootstrapEndpoints(endpoints));
  }

  @Override
  public void handleTlsReload(Settings settings, String listenerName) {
    security.handleTlsReload(settings, listenerName);
  }

  @Override
  public void shutDown(Runnable onStopped) {
    loop.execute(
        () -> {
          if (stopped) {
            onStopped.run();
            return;
          }
          stopCallbacks.add(onStopped);
          if (stopCallbacks.size() == 1) {
            services.replicas().leaveFollowedIsrs(this::handOverLeaderships);
          }
        });
  }

  private void handOverLeaderships() {
    LOG.info(
        NodeEvent.HANDOVER_REQUESTED.getMarker(),
        "Broker {} is handing over its leaderships",
        brokerId);
    services.session().requestControlledShutdown(this::serveLeaderHints);
  }

  /**
   * A client that is refused with a hint retries at once. One that loses its connection backs off
   * first.
   */
  private void serveLeaderHints() {
    loop.schedule(server.getConnectionCount() == 0 ? 0 : shutdownHintNanos, this::closeStorage);
  }

  private void closeStorage() {
    clientGate.close();
    LogStore store = services.store();
    store.close(
        () -> history.recordCleanShutdown(store.getSyncedPosition(), this::completeStop),
        // The exit reports the unsynced entries, but a copy of the directory still has the proof.
        error -> history.recordCleanShutdown(store.getSyncedPosition(), () -> runtime.halt(error)));
  }

  private void completeStop() {
    LOG.info("Broker {} has stopped", brokerId);
    stopped = true;
    stopCallbacks.forEach(Runnable::run);
  }
}
