package io.quorumlog.broker;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.produce.ProducerIdHandler;
import io.quorumlog.broker.produce.ProducerIds;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.security.ClientSecurity;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.coordinator.transaction.TransactionVerifier;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.MetadataRecord.RegisterBroker;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.KafkaServer;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.LogStore;
import io.quorumlog.tier.AbsentTier;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/**
 * Broker 1's client port, request handlers and metadata on the simulated runtime, over stub
 * replicas and a stub controller session.
 */
final class BrokerFixture {
  static final String TOPIC = "orders";
  static final Endpoint ENDPOINT = new Endpoint("broker1", 9092);

  final Simulator simulator;
  final SimulatedMachine machine;
  final EventLoop loop;
  final SimulatedEventLoop clientLoop;
  final TestClient client;
  final LoadMeter loadMeter = new LoadMeter();
  long tickIntervalNanos;
  int replicaLookupCount;
  boolean diskNearlyFull;
  boolean quorumReachable = true;
  long brokerEpoch = 1;

  private boolean acceptingAppends = true;
  private boolean acceptingNewProducers = true;
  private final List<Runnable> syncListeners = new ArrayList<>();
  private final MetadataLoader metadata;
  private final Map<PartitionId, StubReplica> replicas = new HashMap<>();

  /** Committed records that the broker applies only when a barrier asks for them. */
  private final List<MetadataRecord> unappliedRecords = new ArrayList<>();

  /** Starts the broker with {@link #TOPIC}, whose {@code partitionCount} partitions it leads. */
  BrokerFixture(long seed, int partitionCount, Map<String, String> settingValues) {
    simulator = new Simulator(seed);
    machine = simulator.addMachine(ENDPOINT.host());
    NodeRuntime runtime = machine.startProcess();
    loop = runtime.createEventLoop("broker");
    clientLoop = simulator.addMachine("client").startProcess().createEventLoop("client");
    metadata = new MetadataLoader(loop);
    metadata.addListener(ListenerStage.REPLICA_ROLES, this::updateReplicas);
    Settings settings = new Settings(settingValues).withValue("node.id", "1");
    BrokerServices services =
        new BrokerServices(
            runtime,
            loop,
            settings,
            metadata,
            StubProxies.createStub(
                ControllerSession.class,
                Map.of(
                    "getBrokerEpoch",
                    _ -> brokerEpoch,
                    "waitForCurrentMetadata",
                    this::startBarrier)),
            StubProxies.createStub(
                Replicas.class,
                Map.of(
                    "getClockRange",
                    _ -> new ClockRange(loop.getWallClockMillis(), loop.getWallClockMillis()),
                    "getAppendTimeMillis",
                    arguments -> arguments[0],
                    "getTickIntervalNanos",
                    _ -> tickIntervalNanos,
                    "getReplica",
                    arguments -> {
                      replicaLookupCount++;
                      return replicas.get((PartitionId) arguments[0]);
                    })),
            StubProxies.createStub(
                LogStore.class,
                Map.of(
                    "isDiskNearlyFull",
                    _ -> diskNearlyFull,
                    "isAcceptingAppends",
                    _ -> acceptingAppends,
                    "isAcceptingNewProducers",
                    _ -> acceptingAppends && acceptingNewProducers,
                    "addSyncListener",
                    arguments -> syncListeners.add((Runnable) arguments[0]))),
            loadMeter,
            new AbsentTier(loop));
    var _ =
        new ClientGate(
            services,
            new KafkaServer(
                runtime,
                loop,
                settings,
                () -> null,
                PartitionApis.createBindings(
                    services,
                    new ProducerIdHandler(
                        new ProducerIds(services),
                        (_, context) -> context.closeConnection("this broker has no coordinator")),
                    (_, _, _, _, callback) ->
                        loop.execute(
                            () ->
                                callback.accept(
                                    new TransactionVerifier.Verification(
                                        Errors.INVALID_PRODUCER_ID_MAPPING, 0))),
                    Replica::abortTransaction)),
            List.of(new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT)),
            new ClientSecurity(runtime, loop, settings, services.metadata()));
    applyRecords(
        List.of(
            createRegistration(1, 1, BrokerRegistration.State.ACTIVE),
            createRegistration(2, 2, BrokerRegistration.State.ACTIVE)));
    applyRecords(createTopicRecords(TOPIC, partitionCount, Map.of()));
    client = connectClient();
  }

  static UUID getTopicId(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
  }

  static Uuid getKafkaTopicId(String name) {
    return KafkaUuids.convertToKafka(getTopicId(name));
  }

  static List<MetadataRecord> createTopicRecords(
      String name, int partitionCount, Map<String, String> config) {
    return List.of(
        new CreateTopic(getTopicId(name), name, config),
        new AddPartitions(
            getTopicId(name),
            Collections.nCopies(partitionCount, new NewPartition(new int[] {1, 2}, 1, 0b11))));
  }

  static List<MetadataRecord> createElectionRecords(int partitionIndex, int leaderId) {
    return List.of(
        new ChangePartitions(
            getTopicId(TOPIC),
            List.of(new PartitionChange(partitionIndex, leaderId, true, 0b11, 0, 0))));
  }

  TestClient connectClient() {
    return new TestClient(simulator, clientLoop, ENDPOINT);
  }

  StubReplica getReplica(int partitionIndex) {
    return getReplica(TOPIC, partitionIndex);
  }

  StubReplica getReplica(String topicName, int partitionIndex) {
    return replicas.get(new PartitionId(getTopicId(topicName), partitionIndex));
  }

  void applyRecords(List<MetadataRecord> records) {
    runOnBroker(() -> applyOnLoop(records));
  }

  void commitWithoutApplying(List<MetadataRecord> records) {
    unappliedRecords.addAll(records);
  }

  void runOnBroker(Runnable task) {
    AtomicBoolean finished = new AtomicBoolean();
    loop.execute(
        () -> {
          task.run();
          finished.set(true);
        });
    simulator.waitUntil("the task has run", finished::get);
  }

  void setAcceptingAppends(boolean accepting) {
    runOnBroker(
        () -> {
          acceptingAppends = accepting;
          syncListeners.forEach(Runnable::run);
        });
  }

  void setAcceptingNewProducers(boolean accepting) {
    acceptingNewProducers = accepting;
    setAcceptingAppends(acceptingAppends);
  }

  void runForMillis(long durationMillis) {
    simulator.runFor(Duration.ofMillis(durationMillis));
  }

  private void applyOnLoop(List<MetadataRecord> records) {
    metadata.applyEntry(metadata.getImage().getEndOffset(), MetadataBatches.encode(records));
  }

  // The proxy passes the Consumer<Boolean> of waitForCurrentMetadata as an Object.
  @SuppressWarnings("unchecked")
  private Object startBarrier(Object[] arguments) {
    Consumer<Boolean> callback = (Consumer<Boolean>) arguments[1];
    if (!quorumReachable) {
      callback.accept(false);
      return null;
    }
    return loop.schedule(
        20_000_000,
        () -> {
          applyOnLoop(List.copyOf(unappliedRecords));
          unappliedRecords.clear();
          callback.accept(true);
        });
  }

  private void updateReplicas(MetadataDelta delta) {
    for (PartitionId partitionId : delta.changedPartitions()) {
      PartitionState state = delta.image().getPartition(partitionId);
      replicas
          .computeIfAbsent(partitionId, id -> new StubReplica(loop, id))
          .setRole(state.leaderId() == 1, state.leaderEpoch());
    }
    for (UUID topicId : delta.deletedTopicIds()) {
      for (int index = 0;
          index < delta.previousImage().getTopic(topicId).getPartitionCount();
          index++) {
        replicas.remove(new PartitionId(topicId, index)).setRole(false, -1);
      }
    }
  }

  static MetadataRecord createRegistration(
      int brokerId, long brokerEpoch, BrokerRegistration.State state) {
    return new RegisterBroker(
        new BrokerRegistration(
            brokerId,
            brokerEpoch,
            new UUID(1, brokerId),
            new UUID(2, brokerId),
            new Endpoint("broker" + brokerId, 9092),
            new Endpoint("broker" + brokerId, 9192),
            "rack" + brokerId,
            state,
            0,
            false));
  }
}
