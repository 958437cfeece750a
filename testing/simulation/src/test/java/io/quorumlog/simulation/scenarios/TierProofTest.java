package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulated.SimulatedObjectStore.Operation;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.check.KeyedValue;
import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.TransactionRequests;
import io.quorumlog.simulation.replica.RemoteLog.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No record is evicted on evidence that time, a restore or a compaction has invalidated. */
class TierProofTest {
  private static final String HOUR_MILLIS = "3600000";

  private TierScenario tier;
  private Scenario scenario;

  @Test
  void readsObjectAgainThatWasNotEvictableSinceItsReadBack() {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.recovery.configureTopic("local.retention.ms", HOUR_MILLIS);
    uploadValues(List.of("value"));
    tier.recovery.configureTopic("local.retention.ms", "0");
    while (scenario.getEventCount("store.GET") == 0) {
      scenario.runForMillis(1);
    }
    tier.recovery.configureTopic("local.retention.ms", HOUR_MILLIS);
    scenario.runForMillis(1000);
    assertThat(scenario.getLog(1).getStartOffset()).isZero();

    damageObjects();
    tier.recovery.configureTopic("local.retention.ms", "0");

    tier.waitUntilEvicted();
    assertThat(tier.readValues()).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksObjectOfLargerBrokerInParts(boolean isLastBlockDamaged) {
    startCluster(new TierScenario());
    tier.recovery.configureTopic("local.retention.ms", HOUR_MILLIS);
    List<String> values = Scenario.createValues("value", 16);
    scenario.produceValues(values);
    tier.recovery.configureTopic("segment.bytes", "8000");
    tier.recovery.configureTopic("segment.ms", "300");
    tier.recovery.configureTopic("remote.storage.enable", "true");
    scenario.runForMillis(2000);
    tier.stopNodes();
    byte[] object = tier.store.getObjects().get(tier.remote.listObjects().getFirst().key());
    assertThat(object.length).isGreaterThan(6000);
    object[object.length - 300] ^= (byte) (isLastBlockDamaged ? 1 : 0);
    scenario
        .cluster
        .getBrokers()
        .forEach(node -> node.setSetting("remote.log.object.bytes", "2500"));
    tier.startNodes();

    tier.recovery.configureTopic("local.retention.ms", "0");
    tier.waitUntilEvicted();

    assertThat(tier.store.getMaxReadBytes()).isLessThan(4000);
    assertThat(scenario.getEventCount("tier.object_rejected") > 0).isEqualTo(isLastBlockDamaged);
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @Test
  void readsObjectAgainAfterLongWaitForControllers() {
    startCluster(new TierScenario());
    tier.enableTier();
    holdReadBackAndPauseControllers();
    scenario.runForMillis(15_000);
    assertThat(scenario.getLog(1).getStartOffset()).isZero();

    damageObjects();
    scenario.getControllerMachines().forEach(SimulatedMachine::resume);

    tier.waitUntilEvicted();
    assertThat(tier.readValues()).containsExactly("value");
  }

  @Test
  void evictsNothingWhoseLossIsListedDuringBarrier() {
    startCluster(
        new TierScenario(
            RecoveryScenario.createBuilder(),
            builder -> builder.setting("remote.log.listing.interval.ms", 1)));
    tier.enableTier();
    holdReadBackAndPauseControllers();
    scenario.runForMillis(50);

    tier.remote.listObjects().forEach(object -> tier.store.getObjects().remove(object.key()));
    tier.store.holdRequests((operation, _) -> operation == Operation.PUT);
    scenario.runForMillis(1300);
    scenario.getControllerMachines().forEach(SimulatedMachine::resume);
    scenario.runForMillis(500);

    assertThat(scenario.getLog(1).getStartOffset()).isZero();
    tier.store.releaseRequests();
    tier.waitUntilEvicted();
    assertThat(tier.readValues()).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsNoRestoredRecordByMarkerFromAfterBackup(boolean restoresObjects) {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.recovery.configureTopic("local.retention.ms", restoresObjects ? "0" : HOUR_MILLIS);
    List<String> values = Scenario.createValues("value", 12);
    uploadValues(values);
    Runnable restoreBackup = backUpNodes();
    var savedObjects = new HashMap<>(tier.store.getObjects());
    tier.recovery.deleteRecordsBefore(12);
    scenario.cluster.waitUntil("the objects are gone", () -> tier.remote.listObjects().isEmpty());

    tier.stopNodes();
    if (restoresObjects) {
      tier.store.getObjects().putAll(savedObjects);
    }
    restoreBackup.run();
    tier.recovery.configureTopic("local.retention.ms", "0");
    tier.waitUntilEvicted();
    scenario.runForMillis(3000);
    String absentKey = tier.remote.listObjects().getLast().key();
    byte[] absentBytes = tier.store.getObjects().remove(absentKey);
    tier.moveReplicas(4, 5, 1);
    scenario.runForMillis(3000);
    tier.store.getObjects().put(absentKey, absentBytes);

    assertThat(tier.listOffset(-2).getResult()).isZero();
    assertThat(tier.readValues()).isEqualTo(values);
  }

  /** With repeated leader epochs, such objects look like those of the local records. */
  @ParameterizedTest
  @ValueSource(strings = {"retention.ms", "retention.bytes"})
  void expiresNoRecordByUnprovenObject(String retentionKey) {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.produceRemoteValues("remote", 4);
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    tier.recovery.configureTopic(retentionKey, "30000");
    List<String> values = Scenario.createValues("local", 8);
    boolean expiresByAge = retentionKey.equals("retention.ms");
    scenario.runForMillis(expiresByAge ? 20_000 : 0);
    scenario.produceValues(values);
    int epoch = scenario.getState().leaderEpoch();
    String name = "%019d_12_%d_%d_1_1_0_50000_20_00000001_00000001.log".formatted(4, epoch, epoch);
    tier.store.getObjects().put(tier.remote.prefix() + name, new byte[1]);

    scenario.runForMillis(15_000);

    assertThat(tier.listOffset(-2).getResult()).isEqualTo(expiresByAge ? 4 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.TIER_PROOFS - 1, FeatureLevels.TIER_PROOFS})
  void keepsLastValuesThatCompactionAfterBackupHasRemoved(int featureLevel) {
    startCluster(TierScenario.createAtLevel(featureLevel));
    evictRecordsAfterUndoneCompaction();
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "key-" + index).toList();

    assertThat(readCommittedKeys()).hasSize(12).isEqualTo(keys);
    tier.moveReplicas(4, 5, 1);
    assertThat(readCommittedKeys()).isEqualTo(keys);
  }

  /** A restore skips one leader epoch per second, and these elections use more. */
  @Test
  void evictsRecordsAfterUndoneCompactionOfHigherLeaderEpoch() {
    startCluster(new TierScenario());

    evictRecordsAfterUndoneCompaction(/* leaderSwapCount= */ 20);

    assertThat(readCommittedKeys()).hasSize(12);
  }

  @Test
  void neverServesCommitThatRestoreHasUndone() {
    startCluster(new TierScenario());
    List<StoredObject> undoneObjects = abortTransactionAfterRestore(() -> {});
    tier.waitUntilEvicted();
    assertThat(readCommittedKeys()).containsExactly("later");

    // Without their replacements, a new leader has only the undone objects to fall back to.
    removeObjectsExcept(undoneObjects);
    tier.moveReplicas(4, 5, 1);
    assertThat(readCommittedKeys()).isEmpty();

    tier.recovery.deleteRecordsBefore(scenario.getLog(4).getEndOffset());
    scenario.cluster.waitUntil(
        "the markers are gone", () -> tier.listKeysWithSuffix(".rejected").isEmpty());
  }

  @Test
  void servesCommitAgainAfterSecondRestoreToLaterBackup() {
    startCluster(new TierScenario());
    List<Runnable> laterRestores = new ArrayList<>();
    abortTransactionAfterRestore(() -> laterRestores.add(backUpNodes()));
    tier.waitUntilEvicted();

    laterRestores.getFirst().run();

    assertThat(readCommittedKeys()).isEqualTo(Scenario.createValues("open", 10));
  }

  @Test
  void keepsRejectionsOfHistoryThatRestoredControllersLack() throws IOException {
    startCluster(new TierScenario());
    MetadataLoss loss = restoreControllersAfterRejection();

    loss.recoverMetadata(Set.of());
    tier.startNodes();

    assertThat(readCommittedKeys()).containsExactly("later");
  }

  @Test
  void keepsRejectionsOfHistoryThatAllNodesLack() throws IOException {
    startCluster(new TierScenario());
    MetadataLoss loss = restoreControllersAfterRejection();
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      tier.recovery.deleteMetadata(broker.getId());
    }

    loss.recoverMetadata(Set.of());
    tier.startNodes();

    assertThat(readCommittedKeys()).isSubsetOf("later");
  }

  @Test
  void servesCommitAgainIfSecondRestorePrecedesRejectionMarker() {
    startCluster(new TierScenario());
    List<Runnable> laterRestores = new ArrayList<>();
    tier.store.holdRequests((_, key) -> key.endsWith(".rejected"));
    abortTransactionAfterRestore(() -> laterRestores.add(backUpNodes()));
    scenario.cluster.waitUntil("a marker is sent", () -> tier.store.getHeldRequestCount() > 0);

    laterRestores.getFirst().run();

    assertThat(readCommittedKeys()).isEqualTo(Scenario.createValues("open", 10));
  }

  @Test
  void servesNoObjectOfUndoneHistoryAfterSecondRestoreAndLossOfCurrentObjects() {
    startCluster(new TierScenario());
    List<Runnable> laterRestores = new ArrayList<>();
    List<StoredObject> committedObjects =
        abortTransactionAfterRestore(() -> laterRestores.add(backUpNodes()));
    tier.waitUntilEvicted();
    committedObjects.forEach(object -> tier.store.getObjects().remove(object.key()));

    laterRestores.getFirst().run();

    var reader = new CommittedReader(scenario.client, scenario.partition, 1 << 20);
    int leaderId = scenario.waitForLeader();
    for (int count = 0; count < 5; count++) {
      scenario.<FetchResponseData.PartitionData>callClient(
          callback -> reader.fetchValues(leaderId, "", callback));
    }
    assertThat(reader.getNextOffset()).as("no committed record is skipped as aborted").isZero();
  }

  /** No leader compares the two histories' objects, because one ends with an undone batch. */
  @Test
  void servesCommitAgainIfUndoneHistoryHadNoObjectToReject() {
    startCluster(new TierScenario());
    tier.enableTier();
    var requests = new TransactionRequests(scenario.client, "producer", true);
    List<String> values = Scenario.createValues("open", 10);
    ProducerIdentity producer = tier.beginTransaction(requests, values);
    Runnable restoreOpenTransaction = backUpNodes();
    tier.recovery.configureTopic("segment.bytes", "100000");
    tier.endTransaction(requests, producer, /* isCommit= */ true);
    scenario.runForMillis(500);
    tier.waitUntilEvicted();
    scenario.runForMillis(2000);
    Runnable restoreCommit = backUpNodes();
    restoreOpenTransaction.run();
    tier.endTransaction(requests, producer, /* isCommit= */ false);
    scenario.runForMillis(500);
    tier.waitUntilEvicted();
    assertThat(tier.listKeysWithSuffix(".rejected")).isEmpty();

    restoreCommit.run();
    assertThat(scenario.getLog(scenario.waitForLeader()).getStartOffset()).isEqualTo(11);

    assertThat(readCommittedKeys()).isEqualTo(values);
  }

  @Test
  @ExpectedToFail("feature level 8 has no rejection markers")
  void servesNoUndoneCompactionAfterLossOfItsReplacementBelowFeatureLevelOfRejections() {
    startCluster(TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1));
    List<StoredObject> undoneObjects = evictRecordsAfterUndoneCompaction();
    List<String> keys = readCommittedKeys();

    removeObjectsExcept(undoneObjects);
    tier.moveReplicas(4, 5, 1);

    assertThat(readCommittedKeys()).isIn(keys, List.of());
  }

  @Test
  void servesNoPartOfTransactionWhoseCommitMarkerUncleanLeaderLacks() {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.recovery.configureTopic("local.retention.ms", "15000");
    var requests = new TransactionRequests(scenario.client, "producer", true);
    List<String> values = Scenario.createValues("open", 30);
    ProducerIdentity producer = tier.beginTransaction(requests, values);
    tier.recovery.crashAndForget(3);
    scenario.runForMillis(20_000);
    scenario.produceValues(Scenario.createValues("lost", 100));
    tier.endTransaction(requests, producer, /* isCommit= */ true);
    scenario.runForMillis(3000);
    assertThat(scenario.getLog(1).getStartOffset()).isBetween(1L, 29L);
    scenario.startBrokers(3);
    scenario.waitForReplica(3);
    scenario.cluster.waitUntil(
        "broker 3 has received the start offset", () -> scenario.getLog(3).getEndOffset() > 30);
    scenario.cutLink(1, 3);
    scenario.runForMillis(1000);
    assertThat(scenario.getLog(3).getEndOffset()).isLessThan(130);
    scenario.getMachine(3).crash();
    tier.electBroker3Uncleanly();

    abortHangingTransaction(producer);

    assertThat(readCommittedKeys()).doesNotContainAnyElementsOf(values);
    tier.waitUntilEvicted();
    assertThat(readCommittedKeys()).isNotEmpty().doesNotContainAnyElementsOf(values);
  }

  @Test
  void evictsAfterRestoreHasUndoneDeletionOfHigherLeaderEpoch() throws IOException {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.recovery.configureTopic("local.retention.ms", HOUR_MILLIS);
    List<String> values = Scenario.createValues("value", 12);
    uploadValues(values);
    Runnable restoreBackup = backUpNodes();
    new MetadataLoss(scenario).recoverMetadata(Set.of());
    tier.startNodes();
    int undoneEpoch = scenario.getState().leaderEpoch();
    tier.recovery.deleteRecordsBefore(12);
    scenario.cluster.waitUntil("the objects are gone", () -> tier.remote.listObjects().isEmpty());

    restoreBackup.run();
    tier.recovery.configureTopic("local.retention.ms", "0");

    tier.waitUntilEvicted();
    assertThat(scenario.getState().leaderEpoch()).isLessThan(undoneEpoch);
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @Test
  void evictsAfterRestoreHasUndoneCommitOfHigherLeaderEpoch() throws IOException {
    startCluster(new TierScenario());
    tier.enableTier();
    var requests = new TransactionRequests(scenario.client, "producer", true);
    ProducerIdentity producer = tier.beginTransaction(requests, Scenario.createValues("open", 10));
    Runnable restoreBackup = backUpNodes();
    new MetadataLoss(scenario).recoverMetadata(Set.of());
    tier.startNodes();
    tier.endTransaction(requests, producer, /* isCommit= */ true);
    scenario.runForMillis(3000);

    restoreBackup.run();
    tier.endTransaction(requests, producer, /* isCommit= */ false);
    scenario.runForMillis(15_000);

    assertThat(scenario.getLog(scenario.waitForLeader()).getStartOffset()).isPositive();
    tier.waitUntilEvicted();
    tier.moveReplicas(4, 5, 1);
    assertThat(readCommittedKeys()).isEmpty();

    tier.recovery.deleteRecordsBefore(scenario.getLog(4).getEndOffset());
    scenario.cluster.waitUntil(
        "the objects and their markers are gone",
        () -> tier.listTopicKeys().stream().allMatch(key -> key.endsWith(".deleted")));
  }

  @Test
  @ExpectedToFail("feature level 8 records no location, and no missing object shows a wrong one")
  void evictsNothingToAnotherBucketAtFirstUseBelowFeatureLevelOfLocations() {
    startCluster(TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1));
    var wrongStore = new SimulatedObjectStore(scenario.simulator);
    wrongStore.setBucketName("other");
    restartSecondBroker(wrongStore);
    tier.moveReplicas(2, 1, 3);
    tier.enableTier();
    scenario.produceValues("value");
    scenario.runForMillis(3000);

    restartSecondBroker(tier.store);

    assertThat(readCommittedKeys()).containsExactly("value");
  }

  @Test
  void keepsLocalRecordsOfUndoneCommitBelowFeatureLevelOfRejections() {
    startCluster(TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1));
    List<StoredObject> undoneObjects = abortTransactionAfterRestore(() -> {});
    scenario.runForMillis(5000);

    assertThat(readCommittedKeys()).containsExactly("later");
    assertThat(tier.store.getObjects().keySet()).allMatch(key -> key.matches(".*\\.(log|claim)"));
    undoneObjects.forEach(object -> tier.store.getObjects().remove(object.key()));
    tier.waitUntilEvicted();
    assertThat(readCommittedKeys()).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.TIER_PROOFS - 1, FeatureLevels.TIER_PROOFS})
  void servesNoDeletedKeyFromObjectThatPredatesCompaction(int featureLevel) {
    startCluster(TierScenario.createAtLevel(featureLevel));
    scenario.produceValues(createKeyedValues(IntStream.range(0, 12), "value"));
    tier.recovery.configureTopic("segment.ms", "300");
    tier.recovery.configureTopic("remote.log.delete.on.disable", "true");
    tier.recovery.configureTopic("remote.storage.enable", "true");
    scenario.waitForEvent("tier.object_uploaded");
    tier.recovery.configureTopic("remote.storage.enable", "false");
    tier.recovery.configureTopic("delete.retention.ms", "500");
    enableCompaction();
    scenario.produceValues(new KeyedValue("key-0", true, "tombstone").format(), "last");
    waitForRecordCount(12);
    scenario.runForMillis(3000);
    List<String> keys = readCommittedKeys();
    tier.recovery.configureTopic("cleanup.policy", "delete");
    tier.enableTier();
    tier.waitUntilEvicted();

    tier.moveReplicas(4, 5);

    assertThat(readCommittedKeys()).isEqualTo(keys).doesNotContain("key-0");
    assertThat(scenario.getLog(4).getTombstoneHorizon()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "other"})
  void evictsNothingToAnotherLocationOfOneBroker(String bucketName) {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.produceRemoteValues("deleted", 4);
    // No missing object shows this leader that its store is the wrong one.
    tier.recovery.deleteRecordsBefore(4);

    checkWrongStore(bucketName, new ArrayList<>());
  }

  @Test
  void evictsNothingToFormerServerWithSameBucket() {
    startCluster(new TierScenario());
    tier.enableTier();
    List<String> values = new ArrayList<>(tier.produceRemoteValues("first", 4));
    var formerStore = new SimulatedObjectStore(scenario.simulator);
    formerStore.setEndpoint("former");
    formerStore.getObjects().putAll(tier.store.getObjects());

    checkWrongStore(formerStore, values);
  }

  @Test
  void recordsNoLocationOfOneBrokerAtFirstUse() {
    startCluster(new TierScenario());

    checkWrongStore("other", new ArrayList<>());
  }

  @Test
  void evictsNothingToEmptyStoreBelowFeatureLevelOfLocations() {
    startCluster(TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1));
    tier.enableTier();

    checkWrongStore("other", new ArrayList<>(tier.produceRemoteValues("first", 4)));
  }

  @Test
  void evictsNothingToEmptyBucketOfAllBrokers() {
    startCluster(new TierScenario());
    tier.enableTier();
    tier.produceRemoteValues("deleted", 4);
    tier.recovery.deleteRecordsBefore(4);
    var wrongStore = new SimulatedObjectStore(scenario.simulator);
    wrongStore.setBucketName("other");
    tier.stopNodes();
    scenario.cluster.getBrokers().forEach(broker -> broker.setObjectStore(wrongStore));
    tier.startNodes();

    scenario.produceValues("local");
    scenario.runForMillis(3000);

    assertThat(wrongStore.getObjects()).isEmpty();
  }

  private void startCluster(TierScenario started) {
    tier = started;
    scenario = started.scenario;
    scenario.cluster.stopCheckingHistory();
  }

  private void uploadValues(List<String> values) {
    scenario.produceValues(values);
    scenario.runForMillis(2000);
    assertThat(tier.remote.readAllRecords()).hasSameSizeAs(values);
  }

  private void damageObjects() {
    tier.remote
        .listObjects()
        .forEach(object -> tier.store.getObjects().put(object.key(), new byte[1]));
  }

  /** Writes one record, whose read-back ends after the controllers have been paused. */
  private void holdReadBackAndPauseControllers() {
    tier.store.holdRequests((operation, _) -> operation == Operation.GET);
    scenario.produceValues("value");
    while (tier.store.getHeldRequestCount() == 0) {
      scenario.runForMillis(1);
    }
    scenario.getControllerMachines().forEach(SimulatedMachine::pause);
    tier.store.releaseRequests();
  }

  /** Returns the action that restores the nodes in place, without their bucket. */
  private Runnable backUpNodes() {
    tier.stopNodes();
    Runnable restoreDisks = tier.saveDisks();
    tier.startNodes();
    return () -> {
      tier.stopNodes();
      restoreDisks.run();
      tier.startNodes();
      tier.removeClaims();
    };
  }

  private static List<String> createKeyedValues(IntStream keyIndexes, String version) {
    return keyIndexes
        .mapToObj(index -> new KeyedValue("key-" + index, false, version + index).format())
        .toList();
  }

  /** Returns the objects that were uploaded after the compaction, which the restore has undone. */
  private List<StoredObject> evictRecordsAfterUndoneCompaction() {
    return evictRecordsAfterUndoneCompaction(/* leaderSwapCount= */ 0);
  }

  private List<StoredObject> evictRecordsAfterUndoneCompaction(int leaderSwapCount) {
    scenario.produceValues(createKeyedValues(IntStream.range(0, 12), "old"));
    Runnable restoreBackup = backUpNodes();
    for (int count = 0; count < leaderSwapCount; count++) {
      tier.moveReplicas(2, 1, 3);
      tier.moveReplicas(1, 2, 3);
    }
    enableCompaction();
    scenario.produceValues(createKeyedValues(IntStream.of(0, 2, 4, 6, 8, 10), "new"));
    waitForRecordCount(12);
    tier.recovery.configureTopic("cleanup.policy", "delete");
    tier.enableTier();
    tier.waitUntilEvicted();
    List<StoredObject> undoneObjects = tier.remote.listObjects();
    if (scenario.cluster.getImage().getFeatures().level() < FeatureLevels.TIER_PROOFS) {
      // There an undone object of a higher leader epoch stops evictions. A restore skips one epoch
      // per second, and the restart may have used several.
      scenario.runForMillis(10_000);
    }

    restoreBackup.run();
    tier.enableTier();
    tier.waitUntilEvicted();
    return undoneObjects;
  }

  private void removeObjectsExcept(List<StoredObject> keptObjects) {
    tier.remote.listObjects().stream()
        .filter(object -> !keptObjects.contains(object))
        .forEach(object -> tier.store.getObjects().remove(object.key()));
  }

  private void enableCompaction() {
    tier.recovery.configureTopic("segment.ms", "300");
    tier.recovery.configureTopic("min.cleanable.dirty.ratio", "0");
    tier.recovery.configureTopic("cleanup.policy", "compact");
  }

  private void waitForRecordCount(int expectedCount) {
    for (int count = 0; count < 60 && readCommittedKeys().size() > expectedCount; count++) {
      scenario.runForMillis(500);
    }
    assertThat(readCommittedKeys()).hasSize(expectedCount);
  }

  /** Returns the objects that were uploaded after the commit, which the restore has undone. */
  private List<StoredObject> abortTransactionAfterRestore(Runnable beforeRestore) {
    tier.enableTier();
    var requests = new TransactionRequests(scenario.client, "producer", true);
    ProducerIdentity producer = tier.beginTransaction(requests, Scenario.createValues("open", 10));
    Runnable restoreBackup = backUpNodes();
    tier.endTransaction(requests, producer, /* isCommit= */ true);
    scenario.runForMillis(500);
    tier.waitUntilEvicted();
    List<StoredObject> undoneObjects = tier.remote.listObjects();
    beforeRestore.run();

    restoreBackup.run();
    tier.endTransaction(requests, producer, /* isCommit= */ false);
    scenario.runForMillis(500);
    scenario.produceValues("later");
    return undoneObjects;
  }

  /** The restored controllers get the highest Raft epoch, and lack the term of the markers. */
  private MetadataLoss restoreControllersAfterRejection() {
    tier.enableTier();
    var loss = new MetadataLoss(scenario);
    abortTransactionAfterRestore(() -> scenario.runForMillis(10_000));
    tier.waitUntilEvicted();
    assertThat(tier.listKeysWithSuffix(".rejected")).isNotEmpty();
    loss.restoreAndRunControllers();
    for (int count = 0; count < 5; count++) {
      tier.stopNodes();
      loss.startControllers();
      scenario.waitForActiveController();
    }
    return loss;
  }

  /** Sends the request of {@code Admin.abortTransaction} to the leader. */
  private void abortHangingTransaction(ProducerIdentity producer) {
    var topic =
        new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
            .setName(scenario.partition.topic())
            .setPartitionIndexes(List.of(scenario.partition.partition()));
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setTopics(List.of(topic));
    var request = new WriteTxnMarkersRequestData().setMarkers(List.of(marker));
    int leaderId = scenario.waitForLeader();
    var response =
        scenario
            .<WriteTxnMarkersResponseData>callClient(
                callback ->
                    scenario.client.sendRequest(
                        leaderId, request, 1, WriteTxnMarkersResponseData.class, callback))
            .getResult();
    assertThat(
            response.markers().getFirst().topics().getFirst().partitions().getFirst().errorCode())
        .isZero();
  }

  private List<String> readCommittedKeys() {
    int leaderId = scenario.waitForLeader();
    long endOffset = scenario.getLog(leaderId).getEndOffset();
    var reader = new CommittedReader(scenario.client, scenario.partition, 1 << 20);
    for (int count = 0; count < 20 && reader.getNextOffset() < endOffset; count++) {
      scenario.<FetchResponseData.PartitionData>callClient(
          callback -> reader.fetchValues(leaderId, "", callback));
    }
    return reader.getValues();
  }

  /** Broker 2 leads with an empty store for a while, and is then corrected. */
  private void checkWrongStore(String bucketName, List<String> values) {
    var wrongStore = new SimulatedObjectStore(scenario.simulator);
    wrongStore.setBucketName(bucketName);
    checkWrongStore(wrongStore, values);
  }

  private void checkWrongStore(SimulatedObjectStore wrongStore, List<String> values) {
    restartSecondBroker(wrongStore);
    tier.moveReplicas(2, 1, 3);
    tier.enableTier();
    scenario.produceValues("second");
    values.add("second");
    scenario.runForMillis(3000);

    restartSecondBroker(tier.store);
    values.addAll(tier.produceRemoteValues("third", 4));
    assertThat(tier.readValues()).isEqualTo(values);
  }

  private void restartSecondBroker(SimulatedObjectStore store) {
    scenario.crashAndFence(2);
    scenario.cluster.getBroker(2).setObjectStore(store);
    tier.startNodes();
  }
}
