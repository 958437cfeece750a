package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.Authorizer;
import io.quorumlog.protocol.ClientBehavior;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Three coordinators that share one offsets partition and the real metadata image. Broker 1 leads
 * at first.
 */
final class CoordinatorFixture {
  static final String TOPIC = "orders";
  static final int PARTITION_COUNT = 6;
  private static final int[] BROKER_IDS = {1, 2, 3};

  final Simulator simulator;
  final SimulatedMachine machine;
  final FakePartition partition;
  final MetadataLoader metadata;
  final UUID topicId;
  final NodeRuntime runtime;
  final EventLoop loop;
  private final Settings settings;
  private final UUID offsetsTopicId;
  private final Map<Integer, GroupCoordinator> coordinators = new TreeMap<>();
  private final Map<Integer, FakePartition.FakeReplica> replicas = new TreeMap<>();
  private final Map<Long, Long> confirmedNanosByConnection = new TreeMap<>();
  private int leaderId = 1;
  private long lastProducerId;

  /** The broker that receives requests. It follows the leader unless a test sets it. */
  int targetBrokerId = 1;

  /** When the connection of the next requests was opened, or null for a new one each time. */
  @Nullable Long connectionOpenNanos;

  String clientSoftwareName = "";
  String clientId = "client";
  boolean isKafkaJs;

  /** Applies the metadata that a coordinator learns when it asks the controllers. */
  Runnable metadataCatchUp = () -> {};

  /** Each resolution of a subscription by pattern looks up its owner's rights. */
  int accessLookupCount;

  /** The rights of those owners. Any other than the default turns the enforcement of ACLs on. */
  Access patternAccess = Access.UNRESTRICTED;

  CoordinatorFixture() {
    this(1, Map.of());
  }

  CoordinatorFixture(long seed, Map<String, String> overrides) {
    simulator = new Simulator(seed);
    machine = simulator.addMachine("brokers");
    runtime = machine.startProcess();
    loop = runtime.createEventLoop("main");
    // Scripted members converge without waiting, unless a test is about the hold.
    Map<String, String> values = new TreeMap<>(overrides);
    values.putIfAbsent("group.consumer.assignment.hold.ms", "0");
    settings = new Settings(values);
    metadata = new MetadataLoader(loop);
    applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.MIN_SUPPORTED));
    for (int brokerId : BROKER_IDS) {
      Endpoint endpoint = new Endpoint("broker-" + brokerId, 9092);
      UUID id = new UUID(1, brokerId);
      applyMetadata(
          new MetadataRecord.RegisterBroker(
              new BrokerRegistration(
                  brokerId,
                  brokerId,
                  id,
                  id,
                  endpoint,
                  endpoint,
                  "",
                  BrokerRegistration.State.ACTIVE,
                  0,
                  false)));
    }
    offsetsTopicId = createTopic(TopicImage.OFFSETS_TOPIC_NAME, 1);
    topicId = createTopic(TOPIC, PARTITION_COUNT);
    partition = new FakePartition(loop, new PartitionId(offsetsTopicId, 0), leaderId);
    IntStream.of(BROKER_IDS).forEach(this::restartBroker);
    runForMillis(10);
  }

  UUID createTopic(String name, int partitionCount) {
    UUID id = Uuids.createRandomUuid(simulator.createRandom());
    applyMetadata(
        new MetadataRecord.CreateTopic(id, name, Map.of()), createPartitions(id, partitionCount));
    return id;
  }

  static MetadataRecord createPartitions(UUID topicId, int partitionCount) {
    return new MetadataRecord.AddPartitions(
        topicId, Collections.nCopies(partitionCount, new NewPartition(BROKER_IDS, 1, 0b111)));
  }

  void applyMetadata(MetadataRecord... records) {
    metadata.applyEntry(
        metadata.getImage().getEndOffset(), MetadataBatches.encode(List.of(records)));
  }

  /** Replaces a broker's coordinator with one that knows only the log. */
  FakePartition.FakeReplica restartBroker(int brokerId) {
    FakePartition.FakeReplica replica = partition.createReplica(brokerId);
    replicas.put(brokerId, replica);
    coordinators.put(
        brokerId,
        new GroupCoordinator(
            runtime,
            loop,
            settings.withValue("node.id", Integer.toString(brokerId)),
            metadata,
            action -> {
              metadataCatchUp.run();
              action.run();
            },
            new SingleReplica(replica),
            new Authorizer() {
              @Override
              public Access getAccess(String principal, String host) {
                accessLookupCount++;
                return patternAccess;
              }

              @Override
              public boolean enforcesAcls() {
                return !patternAccess.equals(Access.UNRESTRICTED);
              }
            },
            () -> ++lastProducerId));
    return replica;
  }

  FakePartition.FakeReplica getReplica(int brokerId) {
    return replicas.get(brokerId);
  }

  int getFollowerId() {
    return leaderId % BROKER_IDS.length + 1;
  }

  /**
   * Moves the leadership to {@link #getFollowerId}, which holds the first {@code survivingCount}
   * uncommitted records.
   */
  void changeLeader(int survivingCount) {
    leaderId = getFollowerId();
    targetBrokerId = leaderId;
    partition.changeLeader(leaderId, survivingCount);
    applyMetadata(
        new MetadataRecord.ChangePartitions(
            offsetsTopicId,
            List.of(new MetadataRecord.PartitionChange(0, leaderId, true, 0b111, 0, 0))));
  }

  /** Loses all uncommitted records, and lets the next leader start. */
  void failOver() {
    changeLeader(0);
    partition.setStalled(false);
    runForMillis(10);
  }

  /** The brokers have no network, so a call to all unfenced ones needs this. */
  void fenceFollowers() {
    for (int brokerId : BROKER_IDS) {
      if (brokerId != leaderId) {
        applyMetadata(
            new MetadataRecord.ChangeBroker(brokerId, BrokerRegistration.State.FENCED, 0, false));
      }
    }
  }

  long openConnection() {
    return loop.getNanos() + 1;
  }

  void runForMillis(long durationMillis) {
    simulator.runFor(Duration.ofMillis(durationMillis));
  }

  ApiBinding<?> getBinding(ApiKeys apiKey) {
    if (apiKey == ApiKeys.INIT_PRODUCER_ID) {
      return ApiBinding.of(
          InitProducerIdRequestData.class,
          0,
          5,
          coordinators.get(targetBrokerId)::initTransactionalProducer);
    }
    return coordinators.get(targetBrokerId).getApiBindings().stream()
        .filter(binding -> binding.apiKey() == apiKey)
        .findFirst()
        .orElseThrow();
  }

  <R extends ApiMessage> Call<R> sendRequest(ApiMessage request, int version, R emptyResponse) {
    ApiKeys apiKey = ApiKeys.forId(request.apiKey());
    Call<R> call =
        new Call<>(
            simulator,
            loop,
            version,
            emptyResponse,
            connectionOpenNanos == null ? openConnection() : connectionOpenNanos,
            confirmedNanosByConnection);
    call.setClientBehavior(
        isKafkaJs
            ? ClientBehavior.KAFKAJS
            : ClientBehavior.identifySoftware(clientSoftwareName, "", ""));
    call.clientId = clientId;
    ApiBinding<?> binding = getBinding(apiKey);
    assertThat((int) call.getApiVersion()).isBetween(binding.minVersion(), binding.maxVersion());
    binding.handleRequest(
        Call.copyThroughEncoding(request, apiKey.messageType.newRequest(), (short) version), call);
    return call;
  }

  private record SingleReplica(Replica replica) implements Replicas {
    @Override
    public @Nullable Replica getReplica(PartitionId partitionId) {
      return partitionId.equals(replica.getPartitionId()) ? replica : null;
    }

    @Override
    public void leaveFollowedIsrs(Runnable onComplete) {
      onComplete.run();
    }

    @Override
    public boolean isIsolated() {
      return false;
    }

    @Override
    public long getSyncedWalPosition() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int findLastLeaderEpoch() {
      return -1;
    }

    @Override
    public boolean hasLostSyncedData() {
      throw new UnsupportedOperationException();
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
      throw new UnsupportedOperationException();
    }

    @Override
    public List<PeerObservation> listPeerObservations() {
      return List.of();
    }

    @Override
    public void waitForSync(Runnable callback) {
      callback.run();
    }

    @Override
    public ReplicaPosition describeReplica(PartitionId partitionId) {
      throw new UnsupportedOperationException();
    }
  }
}
