package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.check.KeyedValue;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.replica.ReplicaReader;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A {@link Scenario} whose topic has retention or compaction, with the steps that those need. */
final class CleanupScenario {
  /** It holds no replica of the partition, and no test disconnects it. */
  static final int ADMIN_BROKER_ID = 5;

  final Scenario scenario;
  private int recordCount;

  CleanupScenario(ClusterBuilder builder) {
    scenario = new Scenario(builder);
    // The checkers assume that the topic "orders" loses no record.
    scenario.cluster.stopCheckingHistory();
  }

  /** Returns a cluster that checks for retention and writes a checkpoint twice per second. */
  static ClusterBuilder createBuilder() {
    return Scenario.createBuilder()
        .setting("log.retention.check.interval.ms", 500)
        .setting("log.checkpoint.interval.ms", 500);
  }

  void changeConfig(String key, Object value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scenario.partition.topic());
    Outcome<IncrementalAlterConfigsResponseData> outcome =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, ADMIN_BROKER_ID)
                    .changeConfig(topic, key, value.toString(), callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
  }

  /** Writes {@code count} records with the same key to {@code brokerId}. */
  void produceUpdates(int brokerId, int count) {
    for (int index = 0; index < count; index++) {
      produceRecord(brokerId, false);
    }
  }

  void produceRecord(int brokerId, boolean isTombstone) {
    String value = new KeyedValue("key", isTombstone, "id-" + recordCount++).format();
    assertThat(scenario.startProduce(brokerId, value).waitForResult().error())
        .isEqualTo(Errors.NONE);
  }

  void cutFromControllers(int... brokerIds) {
    scenario.network.partition(
        Arrays.stream(brokerIds).mapToObj(scenario::getMachine).toList(),
        scenario.getControllerMachines());
  }

  /** Returns the number of records on each replica, from its start offset on. */
  List<Integer> listRecordCounts() {
    return Arrays.stream(scenario.getState().replicas()).mapToObj(this::countRecords).toList();
  }

  int countRecords(int brokerId) {
    var snapshot = new ReplicaReader(scenario.cluster).readSnapshot(scenario.partition, brokerId);
    return (int)
        snapshot.records().stream()
            .filter(stored -> stored.offset() >= snapshot.startOffset())
            .count();
  }
}
