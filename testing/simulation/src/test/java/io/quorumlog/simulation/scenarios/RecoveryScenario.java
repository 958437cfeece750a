package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.RecoveryState.CommitBound;
import io.quorumlog.runtime.Disk;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.replica.ReplicaReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UnregisterBrokerResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The disk faults, operator requests and queries that tests of a partition's recovery share. */
record RecoveryScenario(Scenario scenario) {
  /** Records reach the segments within a second, and are then read from disk. */
  static ClusterBuilder createBuilder() {
    return Scenario.createBuilder()
        .voterCount(3)
        .setting("log.scrub.interval.ms", 3000)
        .setting("log.cache.retention.ms", 0)
        .setting("log.checkpoint.interval.ms", 500)
        .setting("log.index.interval.bytes", 1000)
        .setting("replica.chunk.bytes", 2000)
        .setting("replica.window.bytes", 8192)
        .setting("offsets.topic.replication.factor", 5);
  }

  void losePower(int... brokerIds) {
    Arrays.stream(brokerIds).forEach(brokerId -> scenario.getMachine(brokerId).losePower());
  }

  void deleteMetadata(int brokerId) throws IOException {
    Disk metadata = scenario.getDisk(brokerId).openRoot().openDirectory("metadata");
    for (String name : metadata.listFiles()) {
      metadata.deleteFile(name);
    }
  }

  /** Also waits until the partition has forgotten the broker as a former ISR member. */
  void crashAndForget(int brokerId) {
    scenario.crashAndFence(brokerId);
    scenario.cluster.waitUntil(
        "the partition has no candidate outside the ISR",
        () -> (scenario.getState().elrMask() | scenario.getState().unverifiedMask()) == 0);
  }

  /** Makes the segment that holds {@code value} unreadable, which the next start notices. */
  void truncateSegment(int brokerId, String value) {
    List<String> paths = listFilesWithValue(brokerId, "segment-", value);
    paths.forEach(path -> scenario.getDisk(brokerId).truncateFile(path, 100));
  }

  void truncateAllSegments(int brokerId) {
    scenario.getDisk(brokerId).listPaths().stream()
        .filter(path -> path.contains("records/segment-"))
        .forEach(path -> scenario.getDisk(brokerId).truncateFile(path, 100));
  }

  /** Flips a bit of {@code value} in each file whose name starts with {@code filePrefix}. */
  void corruptValue(int brokerId, String filePrefix, String value) {
    for (String path : listFilesWithValue(brokerId, filePrefix, value)) {
      scenario.getDisk(brokerId).flipBit(path, findValue(brokerId, path, value));
    }
  }

  void unregisterBroker(int brokerId) {
    Outcome<UnregisterBrokerResponseData> outcome =
        scenario.callClient(
            callback ->
                scenario.client.sendRequest(
                    4,
                    new UnregisterBrokerRequestData().setBrokerId(brokerId),
                    0,
                    UnregisterBrokerResponseData.class,
                    callback));
    assertThat(outcome.getResult().errorCode()).isZero();
  }

  /** Gives up a stopped broker as docs/emergencies.md says. */
  void confirmStoppedAndUnregister(int brokerId) {
    confirmStopped(brokerId);
    unregisterBroker(brokerId);
  }

  void confirmStopped(int brokerId) {
    assertThat(scenario.getMachine(brokerId).isRunning()).isFalse();
    Outcome<IncrementalAlterConfigsResponseData> outcome =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 4).confirmStopped(brokerId, callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
  }

  /** Precedes an unclean election after disks were replaced, as docs/emergencies.md says. */
  void confirmReplacedProcesses() {
    new AdminRequests(scenario.client, 4).confirmReplacedProcesses(scenario.cluster.getImage());
    scenario.runForMillis(200);
  }

  /** A null {@code value} deletes the override. */
  void configureTopic(String key, @Nullable String value) {
    configureTopic(scenario.partition.topic(), key, value);
  }

  void configureTopic(String topicName, String key, @Nullable String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    Outcome<IncrementalAlterConfigsResponseData> outcome =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, 4).changeConfig(topic, key, value, callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
    // Lets every broker apply the change.
    scenario.runForMillis(200);
  }

  void deleteRecordsBefore(long offset) {
    int leaderId = scenario.waitForLeader();
    Outcome<DeleteRecordsResponseData> outcome =
        scenario.callClient(
            callback ->
                scenario.client.deleteRecords(leaderId, scenario.partition, offset, callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
  }

  @Nullable CommitBound findCommitBound() {
    return scenario
        .cluster
        .getImage()
        .getRecoveryStates()
        .getState(scenario.partitionId)
        .commitBound();
  }

  void waitUntilServingClients(int... brokerIds) {
    scenario.cluster.waitUntil(
        "the started brokers serve clients",
        () ->
            IntStream.of(brokerIds)
                .mapToObj(brokerId -> scenario.cluster.getBroker(brokerId).findBrokerNode())
                .allMatch(broker -> broker != null && broker.isServingClients()));
  }

  void waitForCommitBound() {
    scenario.cluster.waitUntil("the commit bound is recorded", () -> findCommitBound() != null);
  }

  Outcome<Long> readStartOffset() {
    int leaderId = scenario.waitForLeader();
    return scenario.callClient(
        callback -> scenario.client.readStartOffset(leaderId, scenario.partition, callback));
  }

  Outcome<Long> readEndOffset() {
    int leaderId = scenario.waitForLeader();
    return scenario.callClient(
        callback -> scenario.client.readEndOffset(leaderId, scenario.partition, callback));
  }

  /** Fetches from the leader until a response is empty. */
  List<String> fetchValues(long fromOffset) {
    int leaderId = scenario.waitForLeader();
    List<StoredRecord> records = new ArrayList<>();
    List<StoredRecord> fetched;
    do {
      long offset = records.isEmpty() ? fromOffset : records.getLast().offset() + 1;
      fetched =
          scenario
              .<List<StoredRecord>>callClient(
                  callback ->
                      scenario.client.fetchRecords(
                          leaderId, scenario.partition, -1, offset, 1 << 20, callback))
              .getResult();
    } while (records.addAll(fetched));
    return records.stream().map(StoredRecord::value).toList();
  }

  List<String> readDivergedValues(int brokerId) {
    return new ReplicaReader(scenario.cluster).readDivergedValues(brokerId);
  }

  private List<String> listFilesWithValue(int brokerId, String filePrefix, String value) {
    List<String> paths =
        scenario.getDisk(brokerId).listPaths().stream()
            .filter(path -> path.startsWith("records/" + filePrefix))
            .filter(path -> findValue(brokerId, path, value) >= 0)
            .toList();
    assertThat(paths).as("%s files of broker %d with %s", filePrefix, brokerId, value).isNotEmpty();
    return paths;
  }

  /** The key is followed by the first byte of the padding's length, which is no digit. */
  private int findValue(int brokerId, String path, String value) {
    byte[] bytes = scenario.getDisk(brokerId).readDurableBytes(path);
    return new String(bytes, StandardCharsets.ISO_8859_1).indexOf(value + (char) 0xe8);
  }
}
