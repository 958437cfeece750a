package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulation.client.AdminRequests;
import java.util.List;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the settings of a tiered topic do, and which are refused. */
class TierSettingsTest {
  @Test
  void refusesTierBelowItsFeatureLevel() {
    var tier = TierScenario.createAtLevel(FeatureLevels.REMOTE_STORAGE - 1);

    assertThat(tier.changeTopic("remote.storage.enable", "true")).isEqualTo(Errors.INVALID_CONFIG);
  }

  @Test
  void refusesTierOnBrokerWithoutStore() {
    var tier = new TierScenario();
    tier.scenario.crashAndFence(4);
    tier.scenario.cluster.getBroker(4).setObjectStore(null);
    tier.scenario.startBrokers(4);
    tier.scenario.waitUntilConverged();

    assertThat(tier.changeTopic("remote.storage.enable", "true")).isEqualTo(Errors.INVALID_CONFIG);
  }

  @Test
  void refusesCompactionAndLocalRetentionAboveRetention() {
    var tier = new TierScenario();
    tier.recovery.configureTopic("cleanup.policy", "compact,delete");
    assertThat(tier.changeTopic("remote.storage.enable", "true")).isEqualTo(Errors.INVALID_CONFIG);
    tier.recovery.configureTopic("cleanup.policy", "delete");
    tier.recovery.configureTopic("retention.bytes", "1000");
    tier.enableTier();

    assertThat(tier.changeTopic("cleanup.policy", "compact")).isEqualTo(Errors.INVALID_CONFIG);
    assertThat(tier.changeTopic("local.retention.bytes", "1001")).isEqualTo(Errors.INVALID_CONFIG);
    assertThat(tier.changeTopic("local.retention.ms", "-1")).isEqualTo(Errors.INVALID_CONFIG);
    assertThat(tier.changeTopic("local.retention.bytes", "1000")).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesCompactionAsClusterDefaultWhileTieredTopicInheritsIt() {
    var tier = new TierScenario();
    tier.enableTier();
    assertThat(changeDefaultPolicy(tier, "compact")).isEqualTo(Errors.INVALID_CONFIG);

    tier.recovery.configureTopic("cleanup.policy", "delete");
    assertThat(changeDefaultPolicy(tier, "compact")).isEqualTo(Errors.NONE);

    assertThat(tier.scenario.cluster.getImage().getTopic("orders").getConfig())
        .matches(config -> !config.compactionEnabled() && config.deletionEnabled());
  }

  @Test
  void keepsPolicyOfTieredTopicIfControllersFilesChangeDefault() {
    var tier = new TierScenario();
    tier.enableTier();
    tier.stopNodes();
    tier.scenario
        .cluster
        .getControllers()
        .forEach(node -> node.setSetting("log.cleanup.policy", "compact"));
    tier.startNodes();
    tier.scenario.runForMillis(3000);
    tier.scenario.cluster.createPartition("other", List.of(1));

    var image = tier.scenario.cluster.getImage();
    assertThat(image.getTopic("other").getConfig().compactionEnabled()).isTrue();
    assertThat(image.getTopic("orders").getConfig())
        .matches(config -> !config.compactionEnabled() && config.deletionEnabled());
    assertThat(tier.changeTopic("leader.replication.throttled.replicas", "*"))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void sendsNoRequestForTopicThatIsNotTiered() {
    var tier = new TierScenario();
    tier.scenario.produceValues(Scenario.createValues("local", 20));
    tier.scenario.runForMillis(2000);

    assertThat(tier.store.getObjects()).isEmpty();
    assertThat(tier.getStatistics(2).requestCounts().values()).containsOnly(0L);
    assertThat(tier.listOffset(-5).getResult()).isEqualTo(-1);
    assertThat(tier.listOffset(-6).getResult()).isEqualTo(-1);
  }

  @Test
  void storesNoSmallObjectSoonAfterShortLocalRetention() {
    var tier = new TierScenario();
    tier.recovery.configureTopic("local.retention.ms", "1000");
    tier.recovery.configureTopic("remote.storage.enable", "true");
    tier.scenario.produceValues("first");
    tier.scenario.runForMillis(20_000);

    assertThat(tier.listTopicKeys()).isEmpty();
    assertThat(tier.getStatistics(1).partitions().pendingBytes()).isPositive();
  }

  @Test
  void keepsRemoteRecordsReadableWhileCopyIsDisabled() {
    var tier = new TierScenario();
    tier.enableTier();
    List<String> values = tier.produceRemoteValues("remote", 10);
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    tier.scenario.produceValues("local");
    tier.scenario.runForMillis(3000);

    assertThat(tier.readValues()).startsWith(values.toArray(String[]::new)).endsWith("local");
    assertThat(tier.listOffset(-4).getResult()).isEqualTo(10);
    assertThat(tier.listOffset(-5).getResult()).isEqualTo(9);
    assertThat(tier.listOffset(-6).getResult()).isEqualTo(10);
  }

  @Test
  void deletesRemoteRecordsOnlyAfterConfirmedDisabling() {
    var tier = new TierScenario();
    tier.scenario.cluster.stopCheckingHistory();
    tier.enableTier();
    tier.produceRemoteValues("remote", 10);
    tier.recovery.configureTopic("remote.log.copy.disable", "true");
    tier.scenario.produceValues("local");
    assertThat(tier.changeTopic("remote.storage.enable", "false")).isEqualTo(Errors.INVALID_CONFIG);

    tier.recovery.configureTopic("remote.log.delete.on.disable", "true");
    tier.recovery.configureTopic("remote.storage.enable", "false");

    tier.scenario.cluster.waitUntil(
        "the objects are gone", () -> tier.remote.listObjects().isEmpty());
    assertThat(tier.readValues()).containsExactly("local");
  }

  @Test
  void deletesRemoteRecordsIfConfirmationIsRemovedBeforeSweep() {
    TierScenario tier = createTierWithRemoteRecords();

    assertThat(tier.changeTopic("remote.storage.enable", "false")).isEqualTo(Errors.NONE);
    assertThat(tier.changeTopic("remote.log.delete.on.disable", null)).isEqualTo(Errors.NONE);
    assertThat(tier.changeTopic("cleanup.policy", "compact")).isEqualTo(Errors.NONE);
    assertThat(tier.scenario.getLog(1).getEarliestOffset()).as("before the sweep").isZero();
    tier.scenario.runForMillis(3000);

    assertThat(tier.listOffset(-2).getResult()).isEqualTo(10);
    assertThat(tier.remote.listObjects()).isEmpty();
  }

  @Test
  void deletesObjectsIfConfirmationIsRemovedDuringStoreOutage() {
    TierScenario tier = createTierWithRemoteRecords();
    tier.store.holdRequests((_, _) -> true);
    tier.recovery.configureTopic("remote.storage.enable", "false");
    tier.scenario.runForMillis(1000);
    tier.recovery.configureTopic("remote.log.delete.on.disable", null);
    tier.scenario.crashAndFence(1);
    tier.scenario.runForMillis(2000);
    assertThat(tier.remote.listObjects()).isNotEmpty();

    tier.store.releaseRequests();
    tier.scenario.runForMillis(5000);

    assertThat(tier.remote.listObjects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesRemoteRecordsIfTierIsEnabledAgainBeforeSweep(boolean hasLeader) {
    TierScenario tier = createTierWithRemoteRecords();
    if (!hasLeader) {
      // Otherwise the power loss undoes the last eviction.
      tier.scenario.runForMillis(1000);
      tier.recovery.losePower(1, 2, 3);
      tier.scenario.runForMillis(10_000);
    }

    assertThat(tier.changeTopic("remote.storage.enable", "false")).isEqualTo(Errors.NONE);
    assertThat(tier.changeTopic("remote.storage.enable", "true")).isEqualTo(Errors.NONE);
    assertThat(tier.changeTopic("remote.log.delete.on.disable", null)).isEqualTo(Errors.NONE);
    tier.startNodes();
    List<String> values = tier.produceRemoteValues("second", 10);
    tier.scenario.runForMillis(1000);

    assertThat(tier.readValues()).isEqualTo(values);
    assertThat(tier.remote.readAllRecords()).hasSameSizeAs(values);
  }

  @Test
  @ExpectedToFail("feature level 8 does not record an ordered deletion")
  void deletesRemoteRecordsIfTierIsEnabledAgainBelowFeatureLevelOfOrderedDeletions() {
    var tier = TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1);
    tier.enableTier();
    tier.recovery.configureTopic("remote.log.delete.on.disable", "true");
    tier.produceRemoteValues("first", 10);
    tier.scenario.runForMillis(1000);
    tier.recovery.losePower(1, 2, 3);
    tier.scenario.runForMillis(10_000);

    tier.recovery.configureTopic("remote.storage.enable", "false");
    tier.recovery.configureTopic("remote.storage.enable", "true");
    tier.startNodes();
    tier.scenario.runForMillis(3000);

    assertThat(tier.readValues()).isEmpty();
  }

  @Test
  void requiresNewConfirmationAfterTierIsEnabledAgain() {
    TierScenario tier = createTierWithRemoteRecords();
    tier.recovery.configureTopic("remote.storage.enable", "false");
    tier.recovery.configureTopic("remote.log.delete.on.disable", null);
    tier.scenario.runForMillis(1000);
    tier.recovery.configureTopic("remote.storage.enable", "true");
    List<String> values = tier.produceRemoteValues("second", 10);

    assertThat(tier.changeTopic("remote.storage.enable", "false")).isEqualTo(Errors.INVALID_CONFIG);
    tier.scenario.runForMillis(1000);
    assertThat(tier.readValues()).isEqualTo(values);
  }

  private static Errors changeDefaultPolicy(TierScenario tier, String policy) {
    return tier.scenario
        .<IncrementalAlterConfigsResponseData>callClient(
            callback ->
                new AdminRequests(tier.scenario.client, 4)
                    .changeConfig(
                        AdminRequests.ALL_BROKERS, "log.cleanup.policy", policy, callback))
        .error();
  }

  /** The topic has 10 remote records and {@code remote.log.delete.on.disable=true}. */
  private static TierScenario createTierWithRemoteRecords() {
    var tier = new TierScenario();
    tier.scenario.cluster.stopCheckingHistory();
    tier.enableTier();
    tier.recovery.configureTopic("remote.log.delete.on.disable", "true");
    tier.produceRemoteValues("remote", 10);
    return tier;
  }
}
