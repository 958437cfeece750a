package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.SimulatedObjectStore.Operation;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.TransactionRequests;
import io.quorumlog.simulation.replica.RemoteLog;
import io.quorumlog.simulation.replica.RemoteLog.StoredObject;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tiered partition under failures of its brokers and of the object store. */
class TierFaultTest {
  private final TierScenario tier = new TierScenario();
  private final Scenario scenario = tier.scenario;
  private final SimulatedObjectStore store = tier.store;

  @BeforeEach
  void enableTier() {
    tier.enableTier();
  }

  /** KAFKA-15351 and KAFKA-17249. */
  @Test
  void keepsEarliestOffsetAndEpochsThroughMovesAndRestarts() {
    List<String> values = new ArrayList<>(tier.produceRemoteValues("first", 10));
    int firstEpoch = scenario.getState().leaderEpoch();
    tier.moveReplicas(2, 3, 4);
    values.addAll(tier.produceRemoteValues("second", 10));
    long readCount = scenario.getEventCount("store.GET");
    tier.moveReplicas(5);
    assertThat(scenario.getEventCount("store.GET")).as("reads for the copy").isEqualTo(readCount);
    tier.recovery.losePower(5);
    scenario.startBrokers(5);
    scenario.waitUntilConverged();

    assertThat(scenario.getLog(5).getSizeBytes()).isZero();
    assertThat(scenario.getLog(5).findEpochEnd(firstEpoch).endOffset()).isEqualTo(10);
    assertThat(tier.listOffset(-2).getResult()).isZero();
    assertThat(tier.listOffset(0).getResult()).isZero();
    assertThat(tier.readValues()).isEqualTo(values);
  }

  /** KAFKA-20732. */
  @Test
  void countsUploadedLocalRecordsOnceForRetentionAfterFailover() {
    List<String> values = new ArrayList<>(tier.produceRemoteValues("remote", 10));
    tier.recovery.configureTopic("local.retention.ms", "3600000");
    values.addAll(Scenario.createValues("both", 10));
    scenario.produceValues(values.subList(10, 20));
    scenario.runForMillis(2000);
    long totalBytes = tier.remote.listObjects().stream().mapToLong(StoredObject::batchBytes).sum();
    tier.recovery.configureTopic("retention.bytes", Long.toString(totalBytes));
    store.holdRequests((_, _) -> true);
    scenario.crashAndFence(1);
    scenario.runForMillis(3000);
    store.releaseRequests();
    scenario.runForMillis(3000);
    assertThat(tier.readValues()).isEqualTo(values);

    long firstBytes = tier.remote.listObjects().getFirst().batchBytes();
    long firstEndOffset = tier.remote.listObjects().getFirst().endOffset();
    tier.recovery.configureTopic("retention.bytes", Long.toString(totalBytes - firstBytes));
    scenario.runForMillis(3000);
    assertThat(tier.listOffset(-2).getResult()).isEqualTo(firstEndOffset);
    assertThat(tier.remote.listObjects().getFirst().startOffset()).isEqualTo(firstEndOffset);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300, 1 << 20})
  void hidesAbortedRecordsAcrossTierBoundaryOnNewReplica(int maxBytes) {
    scenario.cluster.stopCheckingHistory();
    tier.recovery.configureTopic("segment.bytes", "150");
    tier.recovery.configureTopic("local.retention.ms", "3600000");
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      boolean isCommit = index % 2 == 0;
      List<String> values = Scenario.createValues(isCommit + "-" + index, 5);
      writeTransaction("producer-" + index, values, isCommit);
      expected.addAll(isCommit ? values : List.of());
      // Each checkpoint and so each extent has one transaction.
      scenario.runForMillis(index < 3 ? 1000 : 0);
    }
    tier.recovery.configureTopic("local.retention.bytes", "200");
    scenario.runForMillis(3000);
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    assertThat(scenario.getLog(1).getStartOffset()).isBetween(12L, 23L);
    tier.moveReplicas(4, 5, 3);

    var reader = new CommittedReader(scenario.client, scenario.partition, maxBytes);
    for (int count = 0; count < 200 && reader.getNextOffset() < 24; count++) {
      scenario.<FetchResponseData.PartitionData>callClient(
          callback -> reader.fetchValues(4, "", callback));
    }
    assertThat(reader.getNextOffset()).isEqualTo(24);
    assertThat(reader.getValues()).isEqualTo(expected);
  }

  /** KAFKA-15859. */
  @Test
  void servesEverythingButOldRecordsWhileStoreHangs() {
    scenario.cluster.stopCheckingHistory();
    TopicPartition other = scenario.cluster.createPartition("other", List.of(2, 1, 3));
    List<String> values = new ArrayList<>(tier.produceRemoteValues("remote", 10));
    store.holdRequests((_, _) -> true);
    scenario.crashAndFence(1);
    values.addAll(Scenario.createValues("local", 10));
    scenario.produceValues(values.subList(10, 20));
    scenario.cluster.produceRecord(2, other, "other", Acks.ALL);
    tier.recovery.deleteRecordsBefore(2);

    long startNanos = scenario.simulator.getNanos();
    assertThat(fetchRecordBytes(2, Map.of(scenario.partition, 2L, other, 0L)))
        .hasEntrySatisfying("orders", sizeBytes -> assertThat(sizeBytes).isZero())
        .hasEntrySatisfying("other", sizeBytes -> assertThat(sizeBytes).isPositive());
    assertThat(tier.listOffset(-2).getResult()).isEqualTo(2);
    assertThat(Duration.ofNanos(scenario.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofMillis(200));
    assertThat(tier.recovery.fetchValues(10)).isEqualTo(values.subList(10, 20));
    assertThat(tier.listOffset(0).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    scenario.runForMillis(10_000);
    assertThat(scenario.getLog(2).getStartOffset()).isEqualTo(10);

    store.releaseRequests();
    tier.waitUntilEvicted();
    assertThat(tier.readValues()).isEqualTo(values.subList(2, 20));
  }

  @Test
  void uploadsRecordsAgainWhoseObjectFailsEveryRead() {
    tier.recovery.configureTopic("local.retention.ms", "3600000");
    List<String> values = Scenario.createValues("value", 10);
    scenario.produceValues(values);
    scenario.runForMillis(2000);
    Set<String> unreadableKeys = new HashSet<>(Set.of(tier.remote.listObjects().get(1).key()));
    store.holdRequests(
        (operation, key) -> {
          if (operation == SimulatedObjectStore.Operation.PUT) {
            unreadableKeys.remove(key);
          }
          return operation == SimulatedObjectStore.Operation.GET && unreadableKeys.contains(key);
        });

    tier.recovery.configureTopic("local.retention.ms", "0");
    tier.waitUntilEvicted();

    assertThat(store.getHeldRequestCount()).isPositive();
    assertThat(tier.readValues()).isEqualTo(values);
    assertThat(tier.getStatistics(1).partitions().missingOffsetCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsLocalRecordsUntilTheirObjectIsIntact(boolean isLost) {
    tier.recovery.configureTopic("local.retention.ms", "3600000");
    List<String> values = Scenario.createValues("value", 10);
    scenario.produceValues(values);
    scenario.runForMillis(2000);
    scenario.crashAndFence(1);
    scenario.runForMillis(1000);
    String key = tier.remote.listObjects().get(1).key();
    store.getObjects().compute(key, (_, bytes) -> isLost ? null : flipFirstBit(bytes));

    tier.recovery.configureTopic("local.retention.ms", "0");
    tier.waitUntilEvicted();
    assertThat(tier.readValues()).isEqualTo(values);
    scenario.startBrokers(1);
    tier.moveReplicas(4, 5, 1);
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherSkipsNorServesDamagedRemoteRecords(boolean isLost) {
    List<String> values = tier.produceRemoteValues("value", 12);
    StoredObject first = tier.remote.listObjects().getFirst();
    byte[] original = store.getObjects().get(first.key());
    store.getObjects().compute(first.key(), (_, bytes) -> isLost ? null : flipFirstBit(bytes));

    for (int count = 0; count < 10; count++) {
      assertThat(fetchRecordBytes(1, Map.of(scenario.partition, 0L))).containsEntry("orders", 0);
    }
    assertThat(tier.listOffset(-2).getResult()).isZero();
    assertThat(tier.getStatistics(1).partitions().missingOffsetCount())
        .isEqualTo(first.endOffset());

    store.getObjects().put(first.key(), original);
    assertThat(tier.readValues()).isEqualTo(values);
    scenario.runForMillis(1000);
    assertThat(tier.getStatistics(1).partitions().missingOffsetCount()).isZero();
  }

  @Test
  void fallsBackToAnotherObjectIfEveryReadOfOneFails() {
    tier.recovery.configureTopic("local.retention.ms", "3600000");
    List<String> values = Scenario.createValues("value", 10);
    scenario.produceValues(values);
    scenario.runForMillis(2000);
    // The next leader does not find the objects at first, and uploads its own.
    Map<String, byte[]> firstObjects = Map.copyOf(store.getObjects());
    tier.remote.listObjects().forEach(object -> store.getObjects().remove(object.key()));
    scenario.crashAndFence(1);
    tier.recovery.configureTopic("local.retention.ms", "0");
    tier.waitUntilEvicted();
    store.getObjects().putAll(firstObjects);

    store.holdRequests(
        (operation, key) -> operation == Operation.GET && !firstObjects.containsKey(key));
    scenario.startBrokers(1);
    tier.moveReplicas(4, 5, 1);

    assertThat(tier.readValues()).isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention.ms", "retention.bytes"})
  void expiresLostObjectWhileNewRecordsArrive(String retentionKey) {
    scenario.cluster.stopCheckingHistory();
    tier.produceRemoteValues("old", 10);
    store.getObjects().remove(tier.remote.listObjects().getFirst().key());
    tier.moveReplicas(2, 3, 1);
    tier.recovery.configureTopic("local.retention.bytes", "0");
    tier.recovery.configureTopic(retentionKey, "10000");
    scenario.runForMillis(2000);
    assertThat(tier.listOffset(-2).getResult()).isZero();

    for (String value : Scenario.createValues("new", 30)) {
      scenario.produceValues(value);
      scenario.runForMillis(400);
    }

    assertThat(tier.listOffset(-2).getResult()).isBetween(10L, 23L);
  }

  @Test
  void expiresUndatedRemoteBatchWithNextLocalRecord() {
    scenario.cluster.stopCheckingHistory();
    tier.produceRemoteValues("remote", 1);
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    // The name of an object whose last batch a compaction has emptied.
    removeOnlyObject()
        .forEach((key, bytes) -> store.getObjects().put(key.replace("_1_0_5", "_0_0_5"), bytes));
    scenario.runForMillis(6000);
    tier.moveReplicas(2, 3, 1);
    tier.recovery.configureTopic("retention.ms", "10000");
    scenario.runForMillis(12_000);
    scenario.produceValues("local");
    scenario.runForMillis(8000);
    assertThat(tier.listOffset(-2).getResult()).isZero();

    scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isEqualTo(2);
  }

  @Test
  void expiresRemoteRecordsOfObjectThatEndsAboveStartOffset() {
    scenario.cluster.stopCheckingHistory();
    tier.recovery.configureTopic("local.retention.ms", "600000");
    scenario.produceValues("remote");
    scenario.runForMillis(20_000);
    // Both uploads arrive late, and the shorter object arrives first.
    Map<String, byte[]> shorter = removeOnlyObject();
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    scenario.produceValues("local");
    tier.moveReplicas(2, 3, 1);
    tier.recovery.configureTopic("remote.log.copy.disable", "false");
    scenario.runForMillis(1000);
    Map<String, byte[]> longer = removeOnlyObject();
    store.getObjects().putAll(shorter);
    tier.moveReplicas(3, 1, 2);
    tier.recovery.configureTopic("local.retention.ms", "18000");
    scenario.cluster.waitUntil("one is remote", () -> scenario.getLog(3).getStartOffset() == 1);
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    store.getObjects().putAll(longer);
    scenario.runForMillis(6000);
    tier.moveReplicas(1, 2, 3);

    tier.recovery.configureTopic("local.retention.ms", "0");
    tier.recovery.configureTopic("retention.ms", "10000");
    scenario.runForMillis(15_000);

    assertThat(tier.listOffset(-2).getResult()).isEqualTo(2);
  }

  @Test
  void servesRemoteRecordsWithoutControllersAndOneFollower() {
    scenario.cluster.stopCheckingHistory();
    tier.produceRemoteValues("remote", 10);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).crash();
    scenario.runForMillis(12_000);
    assertThat(scenario.getReplica(1).isUnconfirmedLeader()).isTrue();

    var reader = new CommittedReader(scenario.client, scenario.partition, 1 << 20);
    for (int count = 0; count < 20; count++) {
      scenario.<FetchResponseData.PartitionData>callClient(
          callback -> reader.fetchValues(1, "", callback));
      scenario.runForMillis(100);
    }

    assertThat(reader.getValues()).isEqualTo(Scenario.createValues("remote", 10));
  }

  @Test
  void findsRecentTimeAfterOldObjectIsLost() {
    tier.produceRemoteValues("old", 10);
    store.getObjects().remove(tier.remote.listObjects().getFirst().key());
    fetchRecordBytes(1, Map.of(scenario.partition, 0L));
    tier.produceRemoteValues("later", 4);
    tier.recovery.configureTopic("local.retention.ms", "3600000");
    long timestampMillis =
        Objects.requireNonNull(scenario.getLog(1).getRemoteSummary()).maxTimestampMillis();
    scenario.produceValues("recent");

    assertThat(tier.listOffset(timestampMillis + 1).getResult()).isEqualTo(14);
  }

  @Test
  void servesConsumerThatNeverWaitsWhileOthersFillCache() {
    var small =
        new TierScenario(
            RecoveryScenario.createBuilder().setting("remote.log.cache.bytes", 20_000));
    Scenario busy = small.scenario;
    small.enableTier();
    small.recovery.configureTopic("segment.bytes", "8000");
    small.produceRemoteValues("value", 300);
    RandomGenerator random = busy.simulator.createRandom();
    for (int count = 0; count < 4; count++) {
      fetchRandomOffsets(busy, busy.cluster.createClient(Duration.ofSeconds(3)), random);
    }
    busy.runForMillis(3000);

    var request = createFetch(Map.of(busy.partition, 0L)).setMaxWaitMs(0);
    int sizeBytes = 0;
    for (int count = 0; count < 100 && sizeBytes == 0; count++) {
      sizeBytes = sendFetch(busy, 1, request).get("orders");
      busy.runForMillis(200);
    }
    assertThat(sizeBytes).isPositive();
  }

  @Test
  void deletesNoObjectBeforeIsrHasSyncedEarliestOffset() {
    scenario.cluster.stopCheckingHistory();
    List<String> values = tier.produceRemoteValues("value", 10);
    List<StoredObject> objects = tier.remote.listObjects();
    scenario.getDisk(2).setStalled(true);
    scenario.getDisk(3).setStalled(true);
    scenario.client.deleteRecords(1, scenario.partition, 10, _ -> {});
    scenario.runForMillis(600);
    assertThat(scenario.getLog(1).getEarliestOffset()).isEqualTo(10);
    assertThat(tier.remote.listObjects()).isEqualTo(objects);
    assertThat(tier.remote.readAllRecords()).hasSameSizeAs(values);
  }

  @Test
  void collectsUploadThatArrivesAfterItsRecordsWereDeleted() {
    store.holdRequests((operation, key) -> operation == Operation.PUT && key.endsWith(".log"));
    scenario.produceValues(Scenario.createValues("value", 10));
    scenario.cluster.waitUntil("an upload hangs", () -> store.getHeldRequestCount() > 0);
    scenario.crashAndFence(1);
    tier.recovery.deleteRecordsBefore(10);
    scenario.runForMillis(2000);

    store.releaseRequests();
    scenario.cluster.waitUntil("the upload arrives", () -> !tier.remote.listObjects().isEmpty());
    scenario.cluster.waitUntil("it is collected", () -> tier.remote.listObjects().isEmpty());
  }

  @Test
  void keepsAndIgnoresObjectsOfHistoryThatUncleanElectionAbandoned() {
    scenario.cluster.stopCheckingHistory();
    List<String> shared = tier.produceRemoteValues("shared", 6);
    tier.recovery.crashAndForget(3);
    List<String> lost = tier.produceRemoteValues("lost", 10);
    tier.electBroker3Uncleanly();
    List<String> later = tier.produceRemoteValues("later", 20);

    assertThat(tier.readValues())
        .isEqualTo(Stream.concat(shared.stream(), later.stream()).toList());
    assertThat(tier.getStatistics(3).partitions().divergedObjectCount()).isPositive();
    tier.recovery.deleteRecordsBefore(26);
    scenario.runForMillis(12_000);
    assertThat(tier.remote.readAllRecords()).extracting(stored -> stored.value()).isEqualTo(lost);
  }

  /** The restored cluster gives other records the same offsets and leader epoch. */
  @ParameterizedTest
  @ValueSource(ints = {5, 10, 15})
  void servesNoObjectFromAfterRestoredBackup(int restoredCount) {
    scenario.cluster.stopCheckingHistory();
    // With one replica and equal clocks, each restart leads to the same epoch.
    scenario
        .getControllerMachines()
        .forEach(machine -> machine.getClock().jumpWallClock(Duration.ofDays(-1)));
    // Those clocks confirm no time, so only the size can evict records.
    tier.recovery.configureTopic("local.retention.bytes", "0");
    tier.moveReplicas(1);
    List<String> values = new ArrayList<>(tier.produceRemoteValues("backup", 6));
    Set<String> backupKeys = Set.copyOf(store.getObjects().keySet());
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getMachine().losePower());
    var snapshots = nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    long restartSeconds =
        scenario.getControllerMachines().getFirst().getClock().getWallClockMillis() / 1000 + 1;
    setControllerClocks(restartSeconds * 1000);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    tier.produceRemoteValues("lost", 10);
    Set<String> lostKeys = new HashSet<>(store.getObjects().keySet());
    lostKeys.removeAll(backupKeys);
    int lostEpoch = scenario.getState().leaderEpoch();
    nodes.forEach(node -> node.getMachine().losePower());
    nodes.forEach(
        node -> node.getMachine().getDisk().restoreSnapshot(snapshots.get(nodes.indexOf(node))));
    scenario.cluster.resetImage();
    tier.removeClaims();
    setControllerClocks(restartSeconds * 1000);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    assertThat(scenario.getState().leaderEpoch()).isEqualTo(lostEpoch);

    values.addAll(Scenario.createValues("restored", restoredCount));
    scenario.produceValues(values.subList(6, values.size()));
    scenario.runForMillis(7000);
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.runForMillis(7000);
    assertThat(tier.readValues()).isEqualTo(values);
    assertThat(tier.getStatistics(1).partitions().divergedObjectCount()).isPositive();

    store.getObjects().keySet().removeAll(lostKeys);
    tier.waitUntilEvicted();
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsNoHistoryOfLaggingReplicaWhoseRecordsAreAllRemote(boolean isRebuilt) throws IOException {
    tier.produceRemoteValues("shared", 4);
    scenario.runForMillis(2000);
    tier.recovery.crashAndForget(3);
    tier.produceRemoteValues("missed", 4);
    scenario.crashAndFence(1);
    if (isRebuilt) {
      scenario.getDisk(1).wipe();
    }
    scenario.startBrokers(1);
    scenario.waitForIsr(1, 2);
    scenario.runForMillis(2000);
    tier.produceRemoteValues("later", 4);
    var loss = new MetadataLoss(scenario);
    loss.emptyControllers();

    loss.recoverMetadata(Set.of());
    tier.startNodes();

    assertThat(loss.warnings).noneMatch(warning -> warning.contains("orders-0"));
    tier.recovery.deleteRecordsBefore(12);
    scenario.cluster.waitUntil("the objects are gone", () -> tier.remote.listObjects().isEmpty());
  }

  @Test
  void adoptsDeletionThatUncleanLeaderHasMissed() {
    scenario.cluster.stopCheckingHistory();
    tier.produceRemoteValues("deleted", 6);
    List<String> kept = tier.produceRemoteValues("kept", 6);
    tier.recovery.crashAndForget(3);
    tier.recovery.deleteRecordsBefore(6);
    scenario.waitForEvent("tier.objects_deleted");
    tier.electBroker3Uncleanly();

    scenario.cluster.waitUntil(
        "the deletion is adopted", () -> scenario.getLog(3).getEarliestOffset() == 6);
    assertThat(tier.readValues()).isEqualTo(kept);
  }

  @Test
  void deletesObjectsOfDeletedTopicAfterOutageButNotOfUnknownTopic() {
    tier.produceRemoteValues("value", 40);
    String unknownKey = RemoteLog.getTopicPrefix(scenario.cluster, new UUID(1, 2)) + "0/object";
    store.getObjects().put(unknownKey, new byte[1]);
    store.setFaultProbability(1);
    store.holdRequests((operation, _) -> operation == Operation.DELETE);
    scenario.<String>callClient(
        callback -> new AdminRequests(scenario.client, 4).deleteTopic("orders", callback));
    scenario.runForMillis(3000);
    scenario.cluster.getBrokers().forEach(broker -> broker.getMachine().crash());
    scenario.startStoppedNodes();
    store.setFaultProbability(0);
    store.releaseRequests();

    scenario.cluster.waitUntil(
        "the objects are gone", () -> store.listKeys(tier.remote.prefix()).isEmpty());
    scenario.runForMillis(10_000);
    assertThat(tier.listTopicKeys()).containsExactly(unknownKey);
    assertThat(tier.listClaims()).hasSize(1);
    assertThat(tier.getStatistics(1).unknownTopicCount()).isOne();
  }

  @Test
  void losesNothingUnderLeaderWithoutStore() {
    List<String> values = tier.produceRemoteValues("value", 10);
    ClusterNode broker = scenario.cluster.getBroker(5);
    scenario.crashAndFence(5);
    broker.setObjectStore(null);
    scenario.startBrokers(5);
    scenario.waitUntilConverged();
    tier.moveReplicas(5, 2, 3);
    scenario.runForMillis(3000);
    assertThat(fetchRecordBytes(5, Map.of(scenario.partition, 0L))).containsEntry("orders", 0);

    scenario.crashAndFence(5);
    assertThat(tier.readValues()).isEqualTo(values);
  }

  private void writeTransaction(String transactionalId, List<String> values, boolean isCommit) {
    var requests = new TransactionRequests(scenario.client, transactionalId, true);
    tier.endTransaction(requests, tier.beginTransaction(requests, values), isCommit);
  }

  /** Sends one request that may wait for 500 ms, and returns the size of each topic's records. */
  private Map<String, Integer> fetchRecordBytes(int brokerId, Map<TopicPartition, Long> offsets) {
    return sendFetch(scenario, brokerId, createFetch(offsets));
  }

  /** Takes one batch at a time, so that each leaves a pinned block behind. */
  private static void fetchRandomOffsets(
      Scenario scenario, SimulatedClient client, RandomGenerator random) {
    long offset = random.nextLong(100, 300);
    fetchUntilServed(scenario, client, offset, () -> fetchRandomOffsets(scenario, client, random));
  }

  private static void fetchUntilServed(
      Scenario scenario, SimulatedClient client, long offset, Runnable onServed) {
    client.fetchRecords(
        1,
        scenario.partition,
        -1,
        offset,
        1,
        outcome -> {
          if (outcome.getResult().isEmpty()) {
            fetchUntilServed(scenario, client, offset, onServed);
          } else {
            onServed.run();
          }
        });
  }

  private static FetchRequestData createFetch(Map<TopicPartition, Long> offsets) {
    var request = new FetchRequestData().setMaxWaitMs(500).setMinBytes(1);
    offsets.forEach(
        (partition, offset) ->
            request
                .topics()
                .add(
                    new FetchRequestData.FetchTopic()
                        .setTopic(partition.topic())
                        .setPartitions(
                            List.of(
                                new FetchRequestData.FetchPartition()
                                    .setFetchOffset(offset)
                                    .setPartitionMaxBytes(1 << 20)))));
    return request;
  }

  private static Map<String, Integer> sendFetch(
      Scenario scenario, int brokerId, FetchRequestData request) {
    FetchResponseData response =
        scenario
            .<FetchResponseData>callClient(
                callback ->
                    scenario.client.sendRequest(
                        brokerId, request, 12, FetchResponseData.class, callback))
            .getResult();
    assertThat(response.responses())
        .allSatisfy(topic -> assertThat(topic.partitions().getFirst().errorCode()).isZero());
    return response.responses().stream()
        .collect(
            Collectors.toMap(
                FetchResponseData.FetchableTopicResponse::topic,
                topic -> FetchResponse.recordsSize(topic.partitions().getFirst())));
  }

  /** The first byte belongs to a base offset, which the checksum of a batch does not cover. */
  private static byte[] flipFirstBit(byte[] bytes) {
    byte[] flipped = bytes.clone();
    flipped[0] ^= 1;
    return flipped;
  }

  private void setControllerClocks(long wallClockMillis) {
    for (SimulatedMachine machine : scenario.getControllerMachines()) {
      var clock = machine.getClock();
      clock.jumpWallClock(Duration.ofMillis(wallClockMillis - clock.getWallClockMillis()));
    }
  }

  private Map<String, byte[]> removeOnlyObject() {
    assertThat(tier.remote.listObjects()).hasSize(1);
    String key = tier.remote.listObjects().getFirst().key();
    return Map.of(key, store.getObjects().remove(key));
  }
}
