package io.quorumlog.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replicas on brokers 1, 2 and 3 lose power, and return on copies of their disks. */
class CopiedDiskTest {
  enum Copy {
    FILES,
    VOLUME;

    void markDisk(SimulatedDisk disk) {
      switch (this) {
        case FILES -> disk.setCopyName("copy");
        case VOLUME -> disk.setVolumeIds(List.of("clone"));
      }
    }
  }

  private Scenario scenario = new Scenario(RecoveryScenario.createBuilder());
  private RecoveryScenario recovery = new RecoveryScenario(scenario);

  @ParameterizedTest
  @EnumSource
  void electsRecentImagesOfAllReplicasOnlyAfterConfirmation(Copy copy) {
    restoreRecentImages(copy, List.of("second"));

    scenario.assertStaysLeaderless();
    recovery.losePower(1, 2, 3);
    scenario.startStoppedNodes();
    scenario.assertStaysLeaderless();

    recovery.confirmReplacedProcesses();
    scenario.assertReplicasHold("first");
    assertThat(getUncleanLeaderEpoch()).isEqualTo(scenario.getState().leaderEpoch());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsOriginalsThatReplaceRegisteredCopies(boolean restartsCopies) {
    List<SimulatedDisk.Snapshot> originals = restoreRecentImages(Copy.VOLUME, List.of("second"));
    if (restartsCopies) {
      recovery.losePower(1, 2, 3);
      scenario.startStoppedNodes();
    }
    scenario.assertStaysLeaderless();

    restoreOriginals(originals);

    scenario.assertReplicasHold("first", "second");
    assertThat(getUncleanLeaderEpoch()).isNotPositive();
  }

  @Test
  void electsNoOriginalAfterItsConfirmedCopyHasAcknowledgedRecords() {
    List<SimulatedDisk.Snapshot> originals =
        restoreRecentImages(Copy.VOLUME, Scenario.createValues("second", 100));
    recovery.confirmReplacedProcesses();
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("third");

    restoreOriginals(originals);

    scenario.assertStaysLeaderless();
  }

  @Test
  void electsNoOriginalWithDamagedHistoryAfterItsConfirmedCopy() {
    List<SimulatedDisk.Snapshot> originals =
        restoreRecentImages(Copy.VOLUME, Scenario.createValues("second", 100));
    scenario.assertStaysLeaderless();
    recovery.confirmReplacedProcesses();
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("third");
    recovery.losePower(1, 2, 3);

    startOnSnapshots(
        originals,
        disk -> {
          disk.setVolumeIds(List.of("volume"));
          disk.flipBit("incarnations", 10);
        });

    assertStaysLeaderlessAfterConfirmation();
  }

  @Test
  void electsNoOriginalAfterPreviousReleaseHasRunOnItsCopy() {
    startClusterOfPreviousRelease();
    List<SimulatedDisk.Snapshot> originals =
        restoreRecentImages(Copy.VOLUME, Scenario.createValues("second", 100));
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("third");

    restoreOriginals(originals);

    assertStaysLeaderlessAfterConfirmation();
  }

  /** That release kept the outdated history, beside a temporary file that it could not fill. */
  @Test
  void electsDisksOnWhichPreviousReleaseHadNoSpaceForItsProcess() throws IOException {
    startClusterOfPreviousRelease();

    restartWithOutdatedHistories(/* keepsNewHistory= */ false);

    scenario.assertReplicasHold("first");
  }

  /** A full XFS refuses to create the temporary file. */
  @Test
  void electsDisksOnWhichPreviousReleaseCouldCreateNoFile() throws IOException {
    restartAfterPreviousReleaseCouldCreateNoFile(/* reboots= */ false);

    scenario.assertReplicasHold("first");
  }

  @Test
  @ExpectedToFail(
      value = "only shared memory tells such a disk from one that returns after its copy",
      withExceptions = AssertionError.class)
  void electsRebootedDisksOnWhichPreviousReleaseCouldCreateNoFile() throws IOException {
    restartAfterPreviousReleaseCouldCreateNoFile(/* reboots= */ true);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().leaderId()).isIn(1, 2, 3);
  }

  @Test
  void electsNoOriginalAfterPreviousReleaseHasRunOnItsCopyWithoutReboot() {
    startClusterOfPreviousRelease();
    List<SimulatedDisk.Snapshot> originals =
        restoreRecentImages(Copy.VOLUME, Scenario.createValues("second", 100));
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("third");
    IntStream.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());

    startOnSnapshots(originals, disk -> disk.setVolumeIds(List.of("volume")));

    assertStaysLeaderlessAfterConfirmation();
  }

  @ParameterizedTest
  @EnumSource
  void electsCopiesOfBrokersThatHaveStartedAndStoppedOnFullDisks(Copy copy) {
    scenario.simulator.allowHalts(halt -> halt.cause() instanceof DiskFullException);
    scenario.produceValues("first");
    stopBrokersCleanly();
    // A simulated file has no unused rest of a block, so the history needs entries to give up.
    for (boolean isFull : List.of(false, false, false, true, true)) {
      changeDisks(disk -> disk.setFull(isFull));
      long brokerEpoch = scenario.cluster.getImage().getLastBrokerEpoch();
      scenario.startStoppedNodes();
      scenario.cluster.waitUntil(
          "all brokers have registered",
          () -> scenario.cluster.getImage().getLastBrokerEpoch() >= brokerEpoch + 3);
      scenario.runForMillis(2000);
      stopBrokersCleanly();
    }
    loseAllPower();
    changeDisks(disk -> disk.setFull(false));
    changeDisks(copy::markDisk);

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
    assertThat(getUncleanLeaderEpoch()).isNotPositive();
  }

  @Test
  @ExpectedToFail("an overwrite before the response could hide a returned disk")
  void electsDisksThatWereFullAndStoppedBeforeTheResponseToTheirRegistration() {
    scenario.simulator.allowHalts(halt -> halt.cause() instanceof DiskFullException);
    // A simulated file has no unused rest of a block, so the history needs entries to give up.
    for (String value : List.of("first", "second", "third", "fourth")) {
      scenario.startStoppedNodes();
      scenario.waitUntilConverged();
      scenario.produceValues(value);
      stopBrokersCleanly();
    }
    changeDisks(disk -> disk.setFull(true));
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      long brokerEpoch = scenario.cluster.getImage().getLastBrokerEpoch();
      scenario.cluster.getNodes().stream()
          .filter(
              node ->
                  scenario.getControllerMachines().contains(node.getMachine())
                      && !node.getMachine().isRunning())
          .forEach(scenario::startNode);
      scenario.startBrokers(brokerId);
      scenario.cluster.waitUntil(
          "the registration is committed",
          () -> scenario.cluster.getImage().getLastBrokerEpoch() > brokerEpoch);
      scenario.getControllerMachines().forEach(machine -> machine.crash());
      var broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    changeDisks(disk -> disk.setFull(false));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first", "second", "third", "fourth");
  }

  /** A file with a damaged inode cannot be replaced, and returns after a file system check. */
  @Test
  void electsDisksWhoseNewHistoriesWereNotRenamed() throws IOException {
    restartWithOutdatedHistories(/* keepsNewHistory= */ true);

    scenario.assertReplicasHold("first");
  }

  @Test
  void electsNoOriginalAfterItsConfirmedCopyIfItFirstStartsOnAFullDisk() {
    List<SimulatedDisk.Snapshot> originals =
        restoreRecentImages(Copy.VOLUME, Scenario.createValues("second", 100));
    recovery.confirmReplacedProcesses();
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("third");
    recovery.losePower(1, 2, 3);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      SimulatedDisk disk = scenario.getDisk(brokerId);
      disk.restoreSnapshot(originals.get(brokerId - 1));
      disk.setVolumeIds(List.of("volume"));
      disk.setFull(true);
      scenario.startBrokers(brokerId);
      scenario.getMachine(brokerId).crash();
      disk.setFull(false);
    }

    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);

    scenario.assertStaysLeaderless();
  }

  @Test
  void electsDisksThatHadNoSpaceForTheirProcessesUntilAPowerLoss() {
    scenario.produceValues("first");
    recovery.losePower(1, 2, 3);
    changeDisks(disk -> disk.setFull(true));
    long brokerEpoch = scenario.cluster.getImage().getLastBrokerEpoch();
    scenario.startStoppedNodes();
    scenario.cluster.waitUntil(
        "all brokers have registered",
        () -> scenario.cluster.getImage().getLastBrokerEpoch() >= brokerEpoch + 3);
    scenario.runForMillis(200);
    recovery.losePower(1, 2, 3);
    changeDisks(disk -> disk.setFull(false));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  @Test
  void electsIntactDisksAfterMoreUnregisteredProcessesThanTheirHistoriesKeep() {
    scenario.produceValues("first");
    loseAllPower();
    for (int startCount = 0; startCount < 270; startCount++) {
      scenario.startBrokers(1, 2, 3);
      scenario.runForMillis(10);
      IntStream.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    }

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  /** The originals have the longer WALs, so their positions show no rollback. */
  @Test
  void electsNoOriginalInPartitionThatOnlyCopiesHaveHeld() {
    List<SimulatedDisk.Snapshot> originals =
        restoreRecentImages(Copy.VOLUME, Scenario.createValues("second", 100));
    scenario.assertStaysLeaderless();
    TopicPartition partition = new TopicPartition("payments", 0);
    CreatableTopic topic =
        new CreatableTopic()
            .setName(partition.topic())
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 2, 3)));
    new AdminRequests(scenario.client, 1).createTopic(topic, _ -> {});
    scenario.runForMillis(5000);
    assertThat(scenario.cluster.getLeaderId(partition)).isOne();

    restoreOriginals(originals);
    scenario.waitForLeader();
    scenario.runForMillis(20_000);

    assertThat(scenario.cluster.getState(partition).leaderId()).isEqualTo(PartitionState.NO_LEADER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void metadataRecoveryElectsNoLaggingReplicaOnEvidenceOfOlderCopies(boolean isLongerThanCopies)
      throws IOException {
    var loss = new MetadataLoss(scenario);
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    List<SimulatedDisk.Snapshot> images = takeSnapshots();
    List<String> values = new ArrayList<>(List.of("first"));
    if (isLongerThanCopies) {
      scenario.produceValues("second");
      values.add("second");
    }
    recovery.crashAndForget(3);
    scenario.produceValues("third");
    values.add("third");
    scenario.runForMillis(5000);
    loseAllPower();
    List<SimulatedDisk.Snapshot> originals = takeSnapshots();
    loss.emptyControllers();
    for (int brokerId : List.of(1, 2)) {
      scenario.getDisk(brokerId).restoreSnapshot(images.get(brokerId - 1));
      Copy.VOLUME.markDisk(scenario.getDisk(brokerId));
    }

    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);

    scenario.assertStaysLeaderless();
    recovery.losePower(1, 2);
    for (int brokerId : List.of(1, 2)) {
      scenario.getDisk(brokerId).restoreSnapshot(originals.get(brokerId - 1));
      scenario.getDisk(brokerId).setVolumeIds(List.of("volume"));
    }
    scenario.startStoppedNodes();
    scenario.runForMillis(5000);
    recovery.confirmReplacedProcesses();
    scenario.assertReplicasHold(values);
  }

  @Test
  void metadataRecoveryElectsNoUncommittedTailOnEvidenceOfOlderCopies() throws IOException {
    var loss = new MetadataLoss(scenario);
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    scenario.runForMillis(2000);
    scenario.getControllerMachines().forEach(machine -> machine.crash());
    List.of(2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    scenario.startProduce(1, "uncommitted");
    scenario.runForMillis(200);
    scenario.getMachine(1).crash();
    scenario.cluster.getNodes().stream()
        .filter(
            node -> node.getMachine() != scenario.getMachine(1) && !node.getMachine().isRunning())
        .forEach(scenario::startNode);
    scenario.waitForIsr(2, 3);
    scenario.runForMillis(20_000);
    List<SimulatedDisk.Snapshot> images = takeSnapshots();
    scenario.produceValues("second");
    scenario.runForMillis(5000);
    loseAllPower();
    loss.emptyControllers();
    for (int brokerId : List.of(2, 3)) {
      scenario.getDisk(brokerId).restoreSnapshot(images.get(brokerId - 1));
      Copy.VOLUME.markDisk(scenario.getDisk(brokerId));
    }

    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);

    scenario.assertStaysLeaderless();
  }

  @Test
  void metadataRecoveryDoesNotConfirmWaitingCopies() throws IOException {
    var loss = new MetadataLoss(scenario);
    restoreRecentImages(Copy.VOLUME, List.of("second"));
    scenario.assertStaysLeaderless();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      var broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    loss.emptyControllers();

    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);

    scenario.assertStaysLeaderless();
    recovery.confirmReplacedProcesses();
    scenario.assertReplicasHold("first");
  }

  @Test
  void remembersCopyWhoseFirstProcessHasNotRegistered() {
    scenario.produceValues("first");
    loseAllPower();
    changeDisks(Copy.FILES::markDisk);
    scenario.startBrokers(1, 2, 3);
    scenario.runForMillis(1000);
    IntStream.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());

    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);

    scenario.assertStaysLeaderless();
  }

  @Test
  void needsNoConfirmationAfterPowerLossOfCopiesThatHaveCaughtUp() {
    scenario.produceValues("first");
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      scenario.runForMillis(5000);
      recovery.losePower(brokerId);
      Copy.FILES.markDisk(scenario.getDisk(brokerId));
      scenario.startBrokers(brokerId);
      scenario.runForMillis(5000);
      scenario.waitForIsr(1, 2, 3);
      assertThat(scenario.cluster.getImage().getHandovers().hasKnownCopy(brokerId)).isTrue();
    }
    scenario.produceValues("second");
    loseAllPower();

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first", "second");
    assertThat(getUncleanLeaderEpoch()).isNotPositive();
  }

  @Test
  void electsNoCopyThatReturnsAfterStartOnEmptyDirectory() {
    List<SimulatedDisk.Snapshot> originals = restoreRecentImages(Copy.VOLUME, List.of("second"));
    scenario.assertStaysLeaderless();
    SimulatedDisk disk = scenario.getDisk(1);
    recovery.losePower(1);
    SimulatedDisk.Snapshot copy = disk.takeSnapshot();
    disk.wipe();
    scenario.startBrokers(1);
    recovery.waitUntilServingClients(1);
    recovery.losePower(1);

    disk.restoreSnapshot(copy);
    Copy.VOLUME.markDisk(disk);
    scenario.startBrokers(1);
    recovery.waitUntilServingClients(1);

    scenario.assertStaysLeaderless();
    restoreOriginals(originals);
    scenario.assertReplicasHold("first", "second");
  }

  /** The copy of broker 1 registers beside a leader, so no partition remembers its original. */
  @Test
  void electsNoCopyThatReturnsAfterStartOnItsOriginal() {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    List<SimulatedDisk.Snapshot> images = takeSnapshots();
    scenario.produceValues("second");
    recovery.losePower(1, 3);
    scenario.waitForIsr(2);
    scenario.cutLink(1, 2);
    SimulatedDisk.Snapshot original = scenario.getDisk(1).takeSnapshot();
    startBrokerOnVolume(1, images.get(0), "clone");
    recovery.losePower(2);
    startBrokerOnVolume(2, images.get(1), "clone");
    startBrokerOnVolume(3, images.get(2), "clone");
    scenario.assertStaysLeaderless();
    recovery.losePower(1);
    SimulatedDisk.Snapshot copy = scenario.getDisk(1).takeSnapshot();
    startBrokerOnVolume(1, original, "volume");
    scenario.assertStaysLeaderless();
    recovery.losePower(1);

    startBrokerOnVolume(1, copy, "clone");

    scenario.assertStaysLeaderless();
  }

  @Test
  void needsNoConfirmationIfOneReplicaHasItsOriginalDisk() {
    scenario.produceValues("first");
    loseAllPower();
    Copy.FILES.markDisk(scenario.getDisk(1));
    Copy.VOLUME.markDisk(scenario.getDisk(2));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  @ParameterizedTest
  @EnumSource
  void needsNoConfirmationForCopiesOfCleanlyStoppedBrokers(Copy copy) {
    scenario.produceValues("first");
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      var broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
    loseAllPower();
    changeDisks(copy::markDisk);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first");

    loseAllPower();
    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
    assertThat(scenario.cluster.getImage().getHandovers().detachedProcessesByBrokerId()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsNoConfirmationIfVolumeHasGrownOrReportsNoId(boolean hasIds) {
    scenario.produceValues("first");
    loseAllPower();
    changeDisks(disk -> disk.setVolumeIds(hasIds ? List.of("added", "volume") : List.of()));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  @Test
  void needsNoConfirmationIfAllDevicesWereReplacedUnderRunningBrokers() {
    scenario.produceValues("first");
    changeDisks(disk -> disk.setVolumeIds(List.of("replacement")));
    scenario.runForMillis(300_000);
    loseAllPower();

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  @Test
  void presumesRestartBelowFeatureLevelOfFingerprints() {
    startClusterOfPreviousRelease();
    scenario.produceValues("first");
    loseAllPower();
    changeDisks(Copy.FILES::markDisk);

    scenario.startStoppedNodes();

    scenario.assertReplicasHold("first");
  }

  private void startClusterOfPreviousRelease() {
    scenario =
        new Scenario(
            RecoveryScenario.createBuilder()
                .setting(
                    NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(),
                    FeatureLevels.DISK_FINGERPRINTS - 1));
    recovery = new RecoveryScenario(scenario);
  }

  private void stopBrokersCleanly() {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      var broker = scenario.cluster.getBroker(brokerId);
      broker.shutDown();
      scenario.cluster.waitUntil("the broker has stopped", () -> !broker.getMachine().isRunning());
    }
  }

  /** Leaves the last registered processes only in shared memory, and starts the brokers. */
  private void restartAfterPreviousReleaseCouldCreateNoFile(boolean reboots) throws IOException {
    startClusterOfPreviousRelease();
    scenario.produceValues("first");
    recovery.losePower(1, 2, 3);
    List<byte[]> outdatedHistories =
        IntStream.of(1, 2, 3)
            .mapToObj(id -> scenario.getDisk(id).readDurableBytes("incarnations"))
            .toList();
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first");
    scenario.runForMillis(5000);
    IntStream.of(1, 2, 3).forEach(brokerId -> scenario.getMachine(brokerId).crash());
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      try (DiskFile file = scenario.getDisk(brokerId).openRoot().openFile("incarnations")) {
        file.truncate(0);
        file.write(0, ByteBuffer.wrap(outdatedHistories.get(brokerId - 1)));
        file.sync();
      }
    }
    if (reboots) {
      loseAllPower();
    }
    scenario.startStoppedNodes();
  }

  private void assertStaysLeaderlessAfterConfirmation() {
    scenario.assertStaysLeaderless();
    recovery.confirmReplacedProcesses();
    scenario.assertStaysLeaderless();
  }

  /** Leaves the last registered processes out of {@code incarnations}, and starts the brokers. */
  private void restartWithOutdatedHistories(boolean keepsNewHistory) throws IOException {
    scenario.produceValues("first");
    recovery.losePower(1, 2, 3);
    List<byte[]> outdatedHistories =
        IntStream.of(1, 2, 3)
            .mapToObj(id -> scenario.getDisk(id).readDurableBytes("incarnations"))
            .toList();
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("first");
    recovery.losePower(1, 2, 3);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      Disk root = scenario.getDisk(brokerId).openRoot();
      root.renameFile("incarnations", "incarnations.tmp");
      try (DiskFile file = root.openFile("incarnations")) {
        file.write(0, ByteBuffer.wrap(outdatedHistories.get(brokerId - 1)));
        file.sync();
      }
      root.syncDirectory();
      if (!keepsNewHistory) {
        scenario.getDisk(brokerId).truncateFile("incarnations.tmp", 0);
      }
    }
    scenario.startStoppedNodes();
  }

  /** No controller records a position after the images, which lack {@code laterValues}. */
  private List<SimulatedDisk.Snapshot> restoreRecentImages(Copy copy, List<String> laterValues) {
    scenario.produceValues("first");
    scenario.cluster.stopCheckingHistory();
    scenario.getControllerMachines().forEach(machine -> machine.losePower());
    List<SimulatedDisk.Snapshot> images = takeSnapshots();
    scenario.produceValues(laterValues);
    loseAllPower();
    List<SimulatedDisk.Snapshot> originals = takeSnapshots();
    startOnSnapshots(images, copy::markDisk);
    return originals;
  }

  private void startBrokerOnVolume(int brokerId, SimulatedDisk.Snapshot snapshot, String volumeId) {
    scenario.getDisk(brokerId).restoreSnapshot(snapshot);
    scenario.getDisk(brokerId).setVolumeIds(List.of(volumeId));
    scenario.startBrokers(brokerId);
    recovery.waitUntilServingClients(brokerId);
  }

  private void restoreOriginals(List<SimulatedDisk.Snapshot> originals) {
    recovery.losePower(1, 2, 3);
    startOnSnapshots(originals, disk -> disk.setVolumeIds(List.of("volume")));
  }

  private List<SimulatedDisk.Snapshot> takeSnapshots() {
    return IntStream.of(1, 2, 3).mapToObj(id -> scenario.getDisk(id).takeSnapshot()).toList();
  }

  private void startOnSnapshots(
      List<SimulatedDisk.Snapshot> snapshots, Consumer<SimulatedDisk> change) {
    IntStream.of(1, 2, 3)
        .forEach(id -> scenario.getDisk(id).restoreSnapshot(snapshots.get(id - 1)));
    changeDisks(change);
    scenario.startStoppedNodes();
    recovery.waitUntilServingClients(1, 2, 3);
  }

  private void changeDisks(Consumer<SimulatedDisk> change) {
    IntStream.of(1, 2, 3).mapToObj(scenario::getDisk).forEach(change);
  }

  private int getUncleanLeaderEpoch() {
    ClusterImage image = scenario.cluster.getImage();
    var partitionId =
        new PartitionId(requireNonNull(image.getTopic(scenario.partition.topic())).getId(), 0);
    return image.getRecoveryStates().getState(partitionId).uncleanLeaderEpoch();
  }

  private void loseAllPower() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
  }
}
