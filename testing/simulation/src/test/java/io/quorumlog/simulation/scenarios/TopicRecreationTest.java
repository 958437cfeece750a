package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic is deleted and created again while a broker receives no metadata. */
class TopicRecreationTest {
  private static final String GROUP_ID = "group";
  private static final long RESERVE_BYTES = 64 << 20;
  private static final int SNAPSHOT_ENTRY_COUNT = 20;
  private static final int MAX_CREATION_ATTEMPT_COUNT = 10;

  private Scenario scenario;
  private int coordinatorId;
  private AdminRequests admin;
  private boolean isMetadataStopped;

  @BeforeEach
  void startReplicatedCluster() {
    startCluster(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 50})
  void keepsAcknowledgedCommitToNewTopic(long offset) {
    cutFromControllers(coordinatorId);
    deleteTopic();
    createTopicWithRetries();

    assertCommitIsKeptOrRefused(offset);
  }

  @Test
  void keepsAcknowledgedCommitIfAnotherControllerCreatesTheTopic() {
    cutFromControllers(coordinatorId);
    deleteTopic();
    var controller = scenario.waitForActiveController();
    controller.getMachine().crash();
    createTopicWithRetries();
    scenario.startNode(controller);

    assertCommitIsKeptOrRefused(50);
  }

  @Test
  void returnsNoOffsetOfOldTopic() {
    cutFromControllers(coordinatorId);
    deleteTopic();
    createTopicWithRetries();

    Outcome<Long> outcome = readOffset(coordinatorId);
    assertThat(outcome.isSuccess() ? outcome.getResult() : -1).isEqualTo(-1);
  }

  @Test
  void delaysOnlyTheDeletedName() {
    cutFromControllers(coordinatorId);
    deleteTopic();

    assertThat(createTopic("other")).isEqualTo(Errors.NONE);
    assertThat(createTopic("orders")).isEqualTo(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void createsTopicAtFirstAttemptWhileAFencedBrokerIsDown() {
    scenario.crashAndFence(coordinatorId);
    deleteTopic();

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
  }

  @Test
  void reservesDeletedNameWhileAFullBrokerAppliesNoMetadata() {
    var disk = scenario.getDisk(coordinatorId);
    disk.setCapacityBytes(
        disk.listPaths().stream().mapToLong(disk::getSizeBytes).sum() + RESERVE_BYTES * 9 / 10);
    scenario.runForMillis(1500);
    // A write makes the broker check its free space.
    commitOffset(43);
    scenario.runForMillis(10_000);
    stopMetadata(coordinatorId);
    deleteTopic();

    // The broker would acknowledge writes to the deleted topic as soon as space returns.
    assertThat(createTopic("orders")).isNotEqualTo(Errors.NONE);
    assertThat(scenario.cluster.getImage().getTopic("orders")).isNull();
    assertThat(createTopic("unused")).isEqualTo(Errors.NONE);
    assertLagsUnfenced(coordinatorId);
    assertThat(commitOffset(50).isSuccess()).isFalse();
  }

  @Test
  void createsUnusedNameAfterControllerRestartsWhileABrokerAppliesNoMetadata() {
    stopMetadata(coordinatorId);
    restartControllersFromNewSnapshot();

    assertThat(createTopic("unused")).isEqualTo(Errors.NONE);
    assertLagsUnfenced(coordinatorId);
  }

  @Test
  void keepsAcknowledgedCommitIfControllersLoadTheDeletionFromASnapshot() {
    stopMetadata(coordinatorId);
    deleteTopic();
    restartControllersFromNewSnapshot();
    assertLagsUnfenced(coordinatorId);

    assertCommitToRecreatedTopicIsKeptOrRefused();
  }

  @Test
  void keepsAcknowledgedCommitIfTheSnapshotOmitsTheDeletion() {
    stopMetadata(coordinatorId);
    deleteTopic();
    for (int index = 0; index < TopicDeletions.MAX_DELETION_COUNT; index++) {
      assertThat(createTopic("temporary-" + index)).isEqualTo(Errors.NONE);
      deleteTopic("temporary-" + index);
    }
    restartControllersFromNewSnapshot();
    assertLagsUnfenced(coordinatorId);
    assertThat(scenario.cluster.getImage().getTopicDeletions().deletions())
        .hasSize(TopicDeletions.MAX_DELETION_COUNT)
        .noneMatch(deletion -> deletion.topicName().equals("orders"));

    assertCommitToRecreatedTopicIsKeptOrRefused();
  }

  @Test
  void delaysOnlyTheDeletedNameAfterControllerRestarts() {
    stopMetadata(coordinatorId);
    deleteTopic();
    restartControllersFromNewSnapshot();

    assertThat(createTopic("other")).isEqualTo(Errors.NONE);
    assertThat(createTopic("orders")).isEqualTo(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void keepsAcknowledgedCommitIfUnfencedCoordinatorAppliesNoMetadata() {
    stopMetadata(coordinatorId);
    deleteTopic();

    assertCommitToRecreatedTopicIsKeptOrRefused();
  }

  @Test
  void keepsAcknowledgedCommitWhenNoReachableNodeKnowsTheFencing() {
    startCluster(1);
    cutFromControllers(coordinatorId);
    IntStream.rangeClosed(1, 5)
        .filter(brokerId -> brokerId != coordinatorId)
        .forEach(brokerId -> scenario.cutLink(coordinatorId, brokerId));
    deleteTopic();
    scenario.cluster.waitUntil(
        "the coordinator is fenced", () -> scenario.cluster.isFenced(coordinatorId));
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);

    assertCommitToRecreatedTopicIsKeptOrRefused();
  }

  private void startCluster(int offsetsReplicaCount) {
    scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("log.disk.min.free.bytes", RESERVE_BYTES)
                .setting("metadata.log.max.entries.between.snapshots", SNAPSHOT_ENTRY_COUNT)
                .setting("offsets.topic.replication.factor", offsetsReplicaCount));
    // The checkers identify a topic by its name.
    scenario.cluster.stopCheckingHistory();
    coordinatorId = getCoordinatorId();
    admin = new AdminRequests(scenario.client, coordinatorId == 5 ? 4 : 5);
    assertThat(commitOffset(42).error()).isEqualTo(Errors.NONE);
  }

  private void restartControllersFromNewSnapshot() {
    for (int index = 0; index < 2 * SNAPSHOT_ENTRY_COUNT; index++) {
      assertThat(createTopic("filler-" + index)).isEqualTo(Errors.NONE);
    }
    for (var controller : scenario.cluster.getControllers()) {
      controller.getMachine().crash();
      scenario.startNode(controller);
      scenario.runForMillis(2000);
    }
  }

  /** Resumes the coordinator's metadata before the commit only if the creation waits for it. */
  private void assertCommitToRecreatedTopicIsKeptOrRefused() {
    if (createTopic("orders") != Errors.NONE) {
      healNetwork();
      createTopicWithRetries();
    }
    assertCommitIsKeptOrRefused(50);
  }

  private void assertCommitIsKeptOrRefused(long offset) {
    boolean isAcknowledged = commitOffset(offset).isSuccess();
    healNetwork();

    assertThat(readOffset(getCoordinatorId()).getResult()).isEqualTo(isAcknowledged ? offset : -1);
  }

  private void healNetwork() {
    scenario.network.heal();
    if (isMetadataStopped) {
      isMetadataStopped = false;
      for (var controller : scenario.getControllerMachines()) {
        scenario.network.resetConnections(controller, scenario.getMachine(coordinatorId));
      }
    }
    scenario.waitUntilConverged();
  }

  private int getCoordinatorId() {
    TopicImage topic =
        Objects.requireNonNull(scenario.cluster.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME));
    return topic.getLeaderId(
        GroupRouter.computePartitionIndex(GROUP_ID, topic.getPartitionCount()));
  }

  private Outcome<Long> commitOffset(long offset) {
    var requests = new OffsetRequests(scenario.client, coordinatorId);
    return scenario.callClient(
        callback -> requests.commitOffset(GROUP_ID, scenario.partition, offset, callback));
  }

  private Outcome<Long> readOffset(int brokerId) {
    var requests = new OffsetRequests(scenario.client, brokerId);
    return scenario.callClient(
        callback -> requests.readCommittedOffset(GROUP_ID, scenario.partition, callback));
  }

  private void stopMetadata(int brokerId) {
    isMetadataStopped = true;
    for (var controller : scenario.getControllerMachines()) {
      controller.addCheck(
          () ->
              scenario.network.delayService(
                  controller,
                  scenario.getMachine(brokerId),
                  Service.METADATA_FETCH,
                  isMetadataStopped ? Duration.ofHours(1) : Duration.ZERO));
    }
    scenario.runForMillis(500);
  }

  private void assertLagsUnfenced(int brokerId) {
    assertThat(scenario.cluster.isFenced(brokerId)).isFalse();
    assertThat(scenario.cluster.getBroker(brokerId).getImage().getEndOffset())
        .isLessThan(scenario.cluster.getImage().getEndOffset() - 1);
  }

  private void cutFromControllers(int brokerId) {
    scenario.network.partition(
        List.of(scenario.getMachine(brokerId)), scenario.getControllerMachines());
  }

  private void deleteTopic() {
    deleteTopic("orders");
  }

  private void deleteTopic(String name) {
    Outcome<String> outcome = scenario.callClient(callback -> admin.deleteTopic(name, callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
  }

  private void createTopicWithRetries() {
    Errors error = Errors.REQUEST_TIMED_OUT;
    for (int attempt = 0;
        attempt < MAX_CREATION_ATTEMPT_COUNT && error == Errors.REQUEST_TIMED_OUT;
        attempt++) {
      error = createTopic("orders");
    }
    assertThat(error).isEqualTo(Errors.NONE);
  }

  private Errors createTopic(String name) {
    var topic =
        new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 3);
    return scenario.<String>callClient(callback -> admin.createTopic(topic, callback)).error();
  }
}
