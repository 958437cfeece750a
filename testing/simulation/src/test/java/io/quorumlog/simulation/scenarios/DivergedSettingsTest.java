package io.quorumlog.simulation.scenarios;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code recover-metadata} keeps the users, ACLs, quotas and settings of every history. */
class DivergedSettingsTest {
  private static final String CONFLICT_WARNING = "Several metadata logs may have changed";

  /** No partition has a replica on it. */
  private static final int SPARE_BROKER_ID = 5;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .brokerCount(5)
              .setting(
                  "authorizer.class.name",
                  "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
              .setting("super.users", "User:ANONYMOUS")
              .setting("metadata.log.max.entries.between.snapshots", 200));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsChangesOfLostMetadata(boolean isLostLogCompacted) throws IOException {
    setPassword("kept", 1);
    setPassword("changed", 1);
    setPassword("removed", 1);
    createAcl("revoked");
    setQuota("removed", 1000);
    scenario.runForMillis(2000);
    var loss = new MetadataLoss(scenario);
    setPassword("changed", 2);
    setPassword("added", 2);
    deletePassword("removed");
    deleteAcl("revoked");
    createAcl("granted");
    setQuota("removed", 0);
    setQuota("added", 2000);
    setDefault("min.insync.replicas", "3");
    if (isLostLogCompacted) {
      forceSnapshots();
    }
    loss.restoreAndRunControllers();

    recoverAndStart(loss);

    assertThat(
            getSecurity().getCredentials().stream()
                .collect(
                    toMap(ScramCredential::userName, credential -> (int) credential.salt()[0])))
        .isEqualTo(Map.of("kept", 1, "changed", 2, "added", 2));
    assertThat(getSecurity().listAcls()).extracting(Acl::resourceName).containsExactly("granted");
    assertThat(getQuotas()).isEqualTo(Map.of("added", 2000L));
    assertThat(
            scenario
                .cluster
                .getImage()
                .getBrokerConfigs()
                .getOverrides(BrokerConfigs.CLUSTER_DEFAULT))
        .containsEntry("min.insync.replicas", "3");
    assertThat(loss.warnings).noneMatch(warning -> warning.startsWith(CONFLICT_WARNING));
  }

  @Test
  void keepsChangesOfBothHistoriesAndNamesConflict() throws IOException {
    List.of("lost", "restored", "both").forEach(clientId -> setQuota(clientId, 1000));
    MetadataLoss loss = backUpWithoutSpareBroker();
    setQuota("lost", 2000);
    setQuota("both", 2000);
    restoreWithSpareBroker(loss);
    setQuota(SPARE_BROKER_ID, "restored", 3000);
    setQuota(SPARE_BROKER_ID, "both", 3000);
    scenario.runForMillis(2000);

    recoverAndStart(loss);

    assertThat(getQuotas()).containsEntry("lost", 2000L).containsEntry("restored", 3000L);
    assertThat(getQuotas().get("both")).isIn(2000L, 3000L);
    assertThat(loss.warnings)
        .filteredOn(warning -> warning.startsWith(CONFLICT_WARNING))
        .singleElement()
        .asString()
        .contains("clientId=both");
  }

  @Test
  void usesLogOfControllerIfOnlyBrokerOfItsHistoryHasSnapshot() throws IOException {
    setQuota("lost", 1000);
    MetadataLoss loss = backUpWithoutSpareBroker();
    setQuota("lost", 2000);
    forceSnapshots();
    restoreWithSpareBroker(loss);
    // More than 128 KiB in one entry, after which brokers take an early snapshot.
    createAcls(SPARE_BROKER_ID, Scenario.createValues("t".repeat(200), 800));
    scenario.runForMillis(45_000);

    recoverAndStart(loss);

    assertThat(getQuotas()).containsEntry("lost", 2000L);
    assertThat(loss.warnings).noneMatch(warning -> warning.contains("clientId=lost"));
  }

  @Test
  void warnsIfSnapshotsHideWhichHistoryHasChangedQuota() throws IOException {
    MetadataLoss loss = recoverAfterSnapshotsOfBothHistories();

    assertThat(loss.warnings).anyMatch(warning -> warning.contains("clientId=lost"));
  }

  @Test
  @ExpectedToFail("a snapshot does not store which entry has last changed a value")
  void keepsChangeOfLostMetadataAfterSnapshotsOfBothHistories() throws IOException {
    recoverAfterSnapshotsOfBothHistories();

    assertThat(getQuotas()).containsEntry("lost", 2000L);
  }

  private MetadataLoss recoverAfterSnapshotsOfBothHistories() throws IOException {
    setQuota("lost", 1000);
    MetadataLoss loss = backUpWithoutSpareBroker();
    setQuota("lost", 2000);
    forceSnapshots();
    restoreWithSpareBroker(loss);
    forceSnapshots(SPARE_BROKER_ID);
    recoverAndStart(loss);
    return loss;
  }

  private MetadataLoss backUpWithoutSpareBroker() {
    scenario.crashAndFence(SPARE_BROKER_ID);
    scenario.runForMillis(2000);
    return new MetadataLoss(scenario);
  }

  /** That broker has none of the lost entries, so it follows the restored controllers. */
  private void restoreWithSpareBroker(MetadataLoss loss) {
    loss.restoreAndRunControllers();
    scenario.startBrokers(SPARE_BROKER_ID);
    new RecoveryScenario(scenario).waitUntilServingClients(SPARE_BROKER_ID);
  }

  private void recoverAndStart(MetadataLoss loss) throws IOException {
    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
  }

  private void forceSnapshots() {
    forceSnapshots(1);
  }

  private void forceSnapshots(int brokerId) {
    for (int count = 250; count >= 0; count--) {
      setQuota(brokerId, "filler", count);
    }
    scenario.runForMillis(2000);
  }

  private SecurityImage getSecurity() {
    return scenario.cluster.getImage().getSecurity();
  }

  private Map<String, Long> getQuotas() {
    return getSecurity().getQuotas().stream()
        .collect(toMap(quota -> quota.key().clientId(), ClientQuota::bytesPerSecond));
  }

  private void setQuota(String clientId, int bytesPerSecond) {
    setQuota(1, clientId, bytesPerSecond);
  }

  /** Removes the quota if {@code bytesPerSecond} is 0. */
  private void setQuota(int brokerId, String clientId, int bytesPerSecond) {
    var entry = new AlterClientQuotasRequestData.EntryData();
    entry
        .entity()
        .add(
            new AlterClientQuotasRequestData.EntityData()
                .setEntityType("client-id")
                .setEntityName(clientId));
    entry
        .ops()
        .add(
            new AlterClientQuotasRequestData.OpData()
                .setKey("producer_byte_rate")
                .setValue(bytesPerSecond)
                .setRemove(bytesPerSecond == 0));
    var request = new AlterClientQuotasRequestData().setEntries(List.of(entry));
    assertThat(
            sendRequest(brokerId, request, 1, AlterClientQuotasResponseData.class)
                .entries()
                .getFirst()
                .errorCode())
        .isZero();
  }

  private void setPassword(String userName, int version) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) version);
    var upsertion =
        new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
            .setName(userName)
            .setMechanism((byte) 1)
            .setIterations(4096)
            .setSalt(bytes)
            .setSaltedPassword(bytes);
    alterCredentials(new AlterUserScramCredentialsRequestData().setUpsertions(List.of(upsertion)));
  }

  private void deletePassword(String userName) {
    var deletion =
        new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
            .setName(userName)
            .setMechanism((byte) 1);
    alterCredentials(new AlterUserScramCredentialsRequestData().setDeletions(List.of(deletion)));
  }

  private void alterCredentials(AlterUserScramCredentialsRequestData request) {
    assertThat(
            sendRequest(1, request, 0, AlterUserScramCredentialsResponseData.class)
                .results()
                .getFirst()
                .errorCode())
        .isZero();
  }

  private void createAcl(String topicName) {
    createAcls(1, List.of(topicName));
  }

  private void createAcls(int brokerId, List<String> topicNames) {
    var creations =
        topicNames.stream()
            .map(
                topicName ->
                    new CreateAclsRequestData.AclCreation()
                        .setResourceType(ResourceType.TOPIC.code())
                        .setResourceName(topicName)
                        .setResourcePatternType(PatternType.LITERAL.code())
                        .setPrincipal("User:kept")
                        .setHost(Acl.WILDCARD)
                        .setOperation(AclOperation.READ.code())
                        .setPermissionType(AclPermissionType.ALLOW.code()))
            .toList();
    var request = new CreateAclsRequestData().setCreations(creations);
    assertThat(
            sendRequest(brokerId, request, 3, CreateAclsResponseData.class)
                .results()
                .getFirst()
                .errorCode())
        .isZero();
  }

  private void deleteAcl(String topicName) {
    var filter =
        new DeleteAclsRequestData.DeleteAclsFilter()
            .setResourceTypeFilter(ResourceType.TOPIC.code())
            .setResourceNameFilter(topicName)
            .setPatternTypeFilter(PatternType.LITERAL.code())
            .setPrincipalFilter(null)
            .setHostFilter(null)
            .setOperation(AclOperation.ANY.code())
            .setPermissionType(AclPermissionType.ANY.code());
    var request = new DeleteAclsRequestData().setFilters(List.of(filter));
    assertThat(
            sendRequest(1, request, 3, DeleteAclsResponseData.class)
                .filterResults()
                .getFirst()
                .matchingAcls())
        .hasSize(1);
  }

  private void setDefault(String key, String value) {
    var outcome =
        scenario.<IncrementalAlterConfigsResponseData>callClient(
            callback ->
                new AdminRequests(scenario.client, 1)
                    .changeConfig(AdminRequests.ALL_BROKERS, key, value, callback));
    assertThat(outcome.isSuccess()).isTrue();
  }

  private <T extends ApiMessage> T sendRequest(
      int brokerId, ApiMessage request, int version, Class<T> responseType) {
    return scenario
        .<T>callClient(
            callback ->
                scenario.client.sendRequest(brokerId, request, version, responseType, callback))
        .getResult();
  }
}
