package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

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
    stopNodes();
    Runnable restoreBackup = saveDisks();
    startNodes();
    values.addAll(tier.produceRemoteValues("original", 10));
    stopNodes();
    Runnable restoreOriginal = saveDisks();

    restoreBackup.run();
    checkCopy(removal);

    restoreOriginal.run();
    checkOwner();
  }

  @ParameterizedTest
  @EnumSource
  void changesNoObjectIfCopyStartsFirstAtOtherAddresses(Removal removal) {
    stopNodes();
    Runnable restoreOriginal = saveDisks();

    setControllerPort(9094);
    checkCopy(removal);

    setControllerPort(9093);
    restoreOriginal.run();
    checkOwner();
  }

  @Test
  void changesNoObjectOfOriginalThatRanThroughSnapshot() {
    Runnable restoreSnapshot = saveDisks();
    // The original must be ahead by more than the entries that Raft appends before a takeover.
    for (int index = 0; index < 8; index++) {
      scenario.cluster.createPartition("later-" + index, List.of(1, 2, 3));
    }
    values.addAll(tier.produceRemoteValues("original", 10));
    stopNodes();
    Runnable restoreOriginal = saveDisks();

    restoreSnapshot.run();
    checkCopy(Removal.DELETE_TOPIC);

    restoreOriginal.run();
    checkOwner();
  }

  @Test
  void resumesUploadsAfterMoveOnceOperatorHasRemovedClaims() {
    stopNodes();
    setControllerPort(9094);
    startNodes();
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
    stopNodes();
    setControllerPort(9094);
    tier.store.setBucketName("copy");
    startNodes();

    values.addAll(tier.produceRemoteValues("copy", 10));
    assertThat(tier.readValues()).isEqualTo(values);
  }

  @Test
  void keepsOwnershipThroughRestartsDuringStoreOutage() {
    tier.store.holdRequests((_, _) -> true);
    for (int count = 0; count < 3; count++) {
      stopNodes();
      startNodes();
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
    startNodes();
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
    stopNodes();
  }

  private void checkOwner() {
    startNodes();
    values.addAll(tier.produceRemoteValues("owner", 10));
    assertThat(tier.readValues()).isEqualTo(values);
    assertThat(tier.getStatistics(1).foreignClaimCount()).isZero();
    scenario.cluster.waitUntil("one claim remains", () -> tier.listClaims().size() == 1);
  }

  /** Returns the action that restores every disk to its current contents. */
  private Runnable saveDisks() {
    List<ClusterNode> nodes = scenario.cluster.getNodes();
    var snapshots = nodes.stream().map(node -> node.getMachine().getDisk().takeSnapshot()).toList();
    return () -> {
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).getMachine().getDisk().restoreSnapshot(snapshots.get(index));
      }
      scenario.cluster.resetImage();
    };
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

  private void stopNodes() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    // Lets the requests arrive that the nodes have sent to the store.
    scenario.runForMillis(100);
  }

  private void startNodes() {
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
  }
}
