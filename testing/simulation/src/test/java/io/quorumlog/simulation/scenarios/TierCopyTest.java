package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored copy has its original's ids and bucket. The two take turns on the same machines. */
class TierCopyTest {
  enum Removal {
    RETENTION,
    DELETE_RECORDS,
    DELETE_TOPIC
  }

  private final TierScenario tier = new TierScenario();
  private final Scenario scenario = tier.scenario;
  private final List<String> values = new ArrayList<>();

  @BeforeEach
  void produceRemoteValues() {
    scenario.cluster.stopCheckingHistory();
    tier.enableTier();
    values.addAll(tier.produceRemoteValues("backup", 10));
  }

  @ParameterizedTest
  @EnumSource
  void changesNoObjectOfRestartedOriginalWithSameAddresses(Removal removal) {
    tier.stopNodes();
    Runnable restoreBackup = tier.saveDisks();
    tier.startNodes();
    values.addAll(tier.produceRemoteValues("original", 10));
    tier.stopNodes();
    Runnable restoreOriginal = tier.saveDisks();

    restoreBackup.run();
    checkCopy(removal);

    restoreOriginal.run();
    checkOwner();
  }

  @ParameterizedTest
  @EnumSource
  void changesNoObjectIfCopyStartsFirstAtOtherAddresses(Removal removal) {
    tier.stopNodes();
    Runnable restoreOriginal = tier.saveDisks();

    setControllerPort(9094);
    checkCopy(removal);

    setControllerPort(9093);
    restoreOriginal.run();
    checkOwner();
  }

  @ParameterizedTest
  @EnumSource
  void changesNoObjectIfCopyStartsFirstAtSameAddresses(Removal removal) {
    tier.stopNodes();
    Runnable restoreOriginal = tier.saveDisks();

    setCopyName("copy");
    checkCopy(removal);

    setCopyName("");
    restoreOriginal.run();
    checkOwner();
  }

  @ParameterizedTest
  @EnumSource
  void changesNoObjectIfCloneOnOtherVolumesStartsFirstAtSameAddresses(Removal removal) {
    tier.stopNodes();
    Runnable restoreOriginal = tier.saveDisks();

    setVolumeIds("clone");
    checkCopy(removal);

    setVolumeIds("volume");
    restoreOriginal.run();
    checkOwner();
  }

  @Test
  void keepsOwnershipWhileVolumesChangeOneDeviceAtATime() {
    tier.stopNodes();
    setVolumeIds("added", "volume");
    checkOwner();

    tier.stopNodes();
    setVolumeIds("added");
    checkOwner();
  }

  @Test
  @ExpectedToFail("a clone with its original's volume ids equals a restart in every respect")
  void changesNoObjectIfCloneStartsFirstAtSameAddresses() {
    tier.stopNodes();

    checkCopy(Removal.DELETE_RECORDS);
  }

  @Test
  void changesNoObjectOfIdleOriginalIfCopyOfSnapshotHasNewBroker() {
    Runnable restoreSnapshot = tier.saveDisks();
    tier.stopNodes();

    restoreSnapshot.run();
    setCopyName("copy");
    scenario.getDisk(5).wipe();
    startCopiedNodes();
    tier.moveReplicas(5, 2, 1);
    tier.stopNodes();
    checkCopy(Removal.DELETE_RECORDS);
  }

  @Test
  void resumesUploadsAfterRestoreOnceOperatorHasRemovedClaims() {
    tier.stopNodes();
    setCopyName("restored");
    startCopiedNodes();
    scenario.runForMillis(1000);
    assertThat(tier.getStatistics(1).foreignClaimCount()).isPositive();

    tier.removeClaims();

    values.addAll(tier.produceRemoteValues("restored", 10));
    tier.stopNodes();
    checkOwner();
  }

  @Test
  void keepsOwnershipIfOnlyFollowerHasItsOriginalFiles() {
    tier.stopNodes();
    setCopyName("moved");
    scenario.getDisk(3).setCopyName("");

    checkOwner();
  }

  @Test
  void keepsOwnershipWithAnyOneDiskAfterOwnClaimsWereRemoved() {
    List<String> tokens = listDiskTokens();
    assertThat(tokens).hasSize(3);

    tier.removeClaims();
    scenario.runForMillis(1000);

    assertThat(listDiskTokens()).isEqualTo(tokens);
    tier.stopNodes();
    scenario.getDisk(1).wipe();
    checkOwner();
  }

  @Test
  @ExpectedToFail("feature level 8 has no disk tokens")
  void deletesNoObjectIfCopyStartsFirstBelowFeatureLevelOfDiskTokens() {
    var old = TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1);
    old.scenario.cluster.stopCheckingHistory();
    old.enableTier();
    old.produceRemoteValues("value", 10);
    List<String> keys = old.listTopicKeys();
    old.stopNodes();

    old.scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().getDisk().setCopyName("copy"));
    old.startNodes();
    old.recovery.deleteRecordsBefore(10);
    old.scenario.runForMillis(5000);

    assertThat(old.listTopicKeys()).isEqualTo(keys);
  }

  @Test
  void deletesNoObjectBelowFeatureLevelOfClaims() {
    var old = TierScenario.createAtLevel(FeatureLevels.CONTROLLER_TERMS - 1);
    old.scenario.cluster.stopCheckingHistory();
    old.enableTier();
    old.produceRemoteValues("value", 10);
    List<String> keys = old.listTopicKeys();

    old.recovery.deleteRecordsBefore(10);
    old.scenario.runForMillis(2000);
    old.scenario.<String>callClient(
        callback -> new AdminRequests(old.scenario.client, 4).deleteTopic("orders", callback));
    old.scenario.runForMillis(5000);

    assertThat(old.store.getObjects()).containsOnlyKeys(keys);
  }

  @Test
  void deletesNoObjectOnceListingsOfClaimsHaveFailedForLong() {
    List<String> keys = tier.listTopicKeys();
    tier.store.holdRequests((operation, _) -> operation == SimulatedObjectStore.Operation.LIST);
    scenario.runForMillis(12_000);

    tier.recovery.deleteRecordsBefore(10);
    scenario.runForMillis(5000);
    assertThat(tier.listTopicKeys()).isEqualTo(keys);

    tier.store.releaseRequests();
    scenario.cluster.waitUntil("the objects are gone", () -> tier.remote.listObjects().isEmpty());
  }

  @Test
  void changesNoObjectOfOriginalThatRanThroughSnapshot() {
    Runnable restoreSnapshot = tier.saveDisks();
    // The original must be ahead by more than the entries that Raft appends before a takeover.
    for (int index = 0; index < 8; index++) {
      scenario.cluster.createPartition("later-" + index, List.of(1, 2, 3));
    }
    values.addAll(tier.produceRemoteValues("original", 10));
    tier.stopNodes();
    Runnable restoreOriginal = tier.saveDisks();

    restoreSnapshot.run();
    checkCopy(Removal.DELETE_TOPIC);

    restoreOriginal.run();
    checkOwner();
  }

  @Test
  void resumesUploadsAfterMoveOnceOperatorHasRemovedClaims() {
    tier.stopNodes();
    setControllerPort(9094);
    tier.startNodes();
    values.add("local");
    scenario.produceValues("local");
    scenario.runForMillis(3000);
    assertThat(scenario.getLog(scenario.waitForLeader()).getStartOffset()).isLessThan(11);

    tier.removeClaims();

    tier.waitUntilEvicted();
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @Test
  void ownsCopyOfBucket() {
    tier.stopNodes();
    setControllerPort(9094);
    tier.store.setBucketName("copy");
    tier.startNodes();

    values.addAll(tier.produceRemoteValues("copy", 10));
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @Test
  void keepsOwnershipThroughRestartsDuringStoreOutage() {
    tier.store.holdRequests((_, _) -> true);
    for (int count = 0; count < 3; count++) {
      tier.stopNodes();
      tier.startNodes();
    }
    tier.store.releaseRequests();

    checkOwner();
  }

  @Test
  void keepsOwnershipWhenEveryVoterIsReplacedBetweenTwoClaims() {
    var small = new TierScenario(RecoveryScenario.createBuilder().voterCount(1).nonVoterCount(1));
    small.enableTier();
    small.produceRemoteValues("before", 10);
    List<ClusterNode> controllers = small.scenario.cluster.getControllers();
    var requests = new AdminRequests(small.scenario.client, 1);

    small.store.holdRequests((_, _) -> true);
    requests.addVoter(controllers.getLast().getId(), _ -> {});
    small.scenario.runForMillis(3000);
    requests.removeVoter(controllers.getFirst().getId(), _ -> {});
    small.scenario.runForMillis(5000);
    assertThat(small.scenario.cluster.getVoters()).containsExactly(controllers.getLast());
    small.store.releaseRequests();

    small.produceRemoteValues("after", 10);
    small.scenario.crashAndFence(1);
    small.produceRemoteValues("next-leader", 10);
    assertThat(small.readValues()).hasSize(30);
  }

  private void checkCopy(Removal removal) {
    Set<String> keys = Set.copyOf(tier.store.getObjects().keySet());
    startCopiedNodes();
    scenario.produceValues(Scenario.createValues("copy", 10));
    scenario.runForMillis(3000);
    assertThat(tier.readValues()).hasSize(20).startsWith(values.getFirst());

    switch (removal) {
      case RETENTION -> tier.recovery.configureTopic("retention.ms", "1");
      case DELETE_RECORDS -> tier.recovery.deleteRecordsBefore(20);
      case DELETE_TOPIC ->
          scenario.<String>callClient(
              callback -> new AdminRequests(scenario.client, 4).deleteTopic("orders", callback));
    }
    scenario.runForMillis(12_000);

    assertThat(tier.store.getObjects()).containsOnlyKeys(keys);
    assertThat(tier.getStatistics(1).foreignClaimCount()).isPositive();
    tier.stopNodes();
  }

  /** The brokers had lost power, so their copies lead only after {@code confirm-stopped}. */
  private void startCopiedNodes() {
    scenario.startStoppedNodes();
    tier.recovery.waitUntilServingClients(1, 2, 3, 4, 5);
    tier.recovery.confirmReplacedProcesses();
    scenario.waitUntilConverged();
  }

  private void checkOwner() {
    tier.startNodes();
    values.addAll(tier.produceRemoteValues("owner", 10));
    assertThat(tier.readValues()).isEqualTo(values);
    assertThat(tier.getStatistics(1).foreignClaimCount()).isZero();
    scenario.cluster.waitUntil("one claim remains", () -> tier.listClaims().size() == 1);
  }

  private List<String> listDiskTokens() {
    return tier.store.getObjects().keySet().stream()
        .filter(key -> key.contains("/disks/"))
        .toList();
  }

  private void setCopyName(String copyName) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().getDisk().setCopyName(copyName));
  }

  private void setVolumeIds(String... volumeIds) {
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().getDisk().setVolumeIds(List.of(volumeIds)));
  }

  private void setControllerPort(int port) {
    String voters =
        scenario.cluster.getControllers().stream()
            .map(node -> "%d@%s:%d".formatted(node.getId(), node.getMachine().getHost(), port))
            .collect(Collectors.joining(","));
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.setSetting("controller.quorum.voters", voters));
  }
}
