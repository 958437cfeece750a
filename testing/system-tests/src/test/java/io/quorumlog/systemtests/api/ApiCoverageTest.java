package io.quorumlog.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.api.DocumentedApi.Right;
import io.quorumlog.systemtests.security.SecuredCluster;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the API table of docs/compatibility.md against a broker: every version, and every right.
 */
class ApiCoverageTest {

  private static final Pattern ERROR_CODE =
      Pattern.compile("\\b(?:e|partitionE)rrorCode=(-?[1-9]\\d*)");

  private static SecuredCluster secured;
  private static Admin admin;
  private static BrokerConnection anonymous;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    secured = new SecuredCluster(directory, 1, Map.of("group.initial.rebalance.delay.ms", "0"));
    admin = Admin.create(secured.createAdminConfig());
    anonymous = secured.connectTo("PLAINTEXT");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    anonymous.close();
    admin.close();
    secured.close();
  }

  static List<DocumentedApi> listDocumentedApis() throws IOException {
    return DocumentedApi.readTable();
  }

  @Test
  void advertisesExactlyTheDocumentedVersions() throws Exception {
    assertThat(
            anonymous
                .sendRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                .apiKeys())
        .as("the rows of docs/compatibility.md")
        .map(
            api ->
                "%s %d-%d"
                    .formatted(ApiKeys.forId(api.apiKey()), api.minVersion(), api.maxVersion()))
        .containsExactlyInAnyOrderElementsOf(
            listDocumentedApis().stream()
                .map(
                    api ->
                        "%s %d-%d"
                            .formatted(
                                api.key(),
                                api.key() == ApiKeys.PRODUCE ? 0 : api.minVersion(),
                                api.maxVersion()))
                .toList());
  }

  /** Each documented right is necessary whatever else is allowed, and together they suffice. */
  @ParameterizedTest
  @MethodSource("listDocumentedApis")
  void servesEveryVersionWithExactlyTheDocumentedRights(DocumentedApi api) throws Exception {
    Map<Integer, ApiMessage> requestsByVersion = new TreeMap<>();
    allowEverythingExcept(List.of());
    for (int version = api.minVersion(); version <= api.maxVersion(); version++) {
      SampleRequests samples = createTopicAndGroup(api.key().name + "-" + version);
      if (api.key() == ApiKeys.CONSUMER_GROUP_DESCRIBE) {
        assertThat(fetchErrors(samples.createRequest(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0), 0))
            .isEmpty();
      }
      requestsByVersion.put(version, samples.createRequest(api.key(), version));
    }

    for (Right right : api.rights()) {
      allowEverythingExcept(List.of(right));
      for (var entry : requestsByVersion.entrySet()) {
        if (api.key() == ApiKeys.DESCRIBE_LOG_DIRS && entry.getKey() < 3) {
          // These versions have no field for the error.
          assertThat(
                  anonymous
                      .sendRequest(
                          entry.getValue(), entry.getKey(), DescribeLogDirsResponseData.class)
                      .results())
              .isEmpty();
        } else {
          assertThat(fetchErrors(entry.getValue(), entry.getKey()))
              .as("version %d without %s", entry.getKey(), right)
              .containsOnly(
                  api.key() == ApiKeys.INIT_PRODUCER_ID
                      ? Errors.CLUSTER_AUTHORIZATION_FAILED
                      : Errors.valueOf(right.resourceType() + "_AUTHORIZATION_FAILED"));
        }
      }
    }

    replaceAcls(api.rights(), List.of());
    for (var entry : requestsByVersion.entrySet()) {
      Errors expected =
          api.key() == ApiKeys.JOIN_GROUP && entry.getKey() >= 4
              ? Errors.MEMBER_ID_REQUIRED
              : SampleRequests.getExpectedError(api.key());
      assertThat(fetchErrors(entry.getValue(), entry.getKey()))
          .as("version %d", entry.getKey())
          .isEqualTo(expected == Errors.NONE ? Set.of() : Set.of(expected));
    }
  }

  @ParameterizedTest
  @MethodSource("listDocumentedApis")
  void servesOnlyApiVersionsAndSaslBeforeAuthentication(DocumentedApi api) throws Exception {
    ApiMessage request =
        new SampleRequests("absent", Uuid.randomUuid()).createRequest(api.key(), api.maxVersion());
    try (BrokerConnection connection = secured.connectTo("SASL_PLAINTEXT")) {
      connection.connect();
      if (Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE)
          .contains(api.key())) {
        assertThat(connection.sendRequest(request, api.maxVersion(), ApiMessage.class).apiKey())
            .isEqualTo(api.key().id);
      } else {
        assertThatThrownBy(
                () -> connection.sendRequest(request, api.maxVersion(), ApiMessage.class))
            .isInstanceOf(EOFException.class);
      }
    }
  }

  @Test
  void listsOnlyTheTopicsAndGroupsThatTheClientMayDescribe() throws Exception {
    allowEverythingExcept(List.of());
    SampleRequests samples = createTopicAndGroup("hidden");
    assertThat(listTopicsAndGroups(samples.topicId()))
        .allMatch(response -> response.contains("'hidden'"));
    replaceAcls(List.of(), List.of());
    assertThat(listTopicsAndGroups(samples.topicId()))
        .noneMatch(response -> response.contains("hidden"));
  }

  /** An API with fewer versions uses its last one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void runsClassicGroupSessionInEveryVersion(int version) throws Exception {
    allowEverythingExcept(List.of());
    SampleRequests samples = createTopicAndGroup("session-" + version);
    var joined =
        anonymous.sendRequest(samples.createJoin(""), version, JoinGroupResponseData.class);
    if (version >= 4) {
      joined =
          anonymous.sendRequest(
              samples.createJoin(joined.memberId()), version, JoinGroupResponseData.class);
    }
    String memberId = joined.memberId();
    assertThat(joined.leader()).isNotEmpty().isEqualTo(memberId);
    var sync =
        new SyncGroupRequestData()
            .setGroupId(samples.name())
            .setMemberId(memberId)
            .setGenerationId(joined.generationId())
            .setProtocolType("test")
            .setProtocolName("range")
            .setAssignments(
                List.of(
                    new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(memberId)
                        .setAssignment(new byte[] {7})));
    assertThat(
            anonymous
                .sendRequest(sync, Math.min(version, 5), SyncGroupResponseData.class)
                .assignment())
        .containsExactly(7);
    assertThat(
            fetchErrors(
                new HeartbeatRequestData()
                    .setGroupId(samples.name())
                    .setMemberId(memberId)
                    .setGenerationId(joined.generationId()),
                Math.min(version, 4)))
        .isEmpty();
    assertThat(
            anonymous
                .sendRequest(
                    samples.createRequest(ApiKeys.DESCRIBE_GROUPS, version),
                    Math.min(version, 6),
                    DescribeGroupsResponseData.class)
                .groups()
                .getFirst()
                .members()
                .getFirst()
                .memberAssignment())
        .containsExactly(7);
    assertThat(fetchErrors(samples.createLeave(memberId, version), Math.min(version, 5))).isEmpty();
  }

  private static List<String> listTopicsAndGroups(Uuid topicId) throws IOException {
    var byId =
        new MetadataRequestData()
            .setTopics(
                List.of(
                    new MetadataRequestData.MetadataRequestTopic()
                        .setName(null)
                        .setTopicId(topicId)));
    return List.of(
        anonymous.fetchMetadata(null).toString(),
        anonymous.sendRequest(byId, 12, ApiMessage.class).toString(),
        anonymous.sendRequest(new ListGroupsRequestData(), 0, ApiMessage.class).toString());
  }

  private static SampleRequests createTopicAndGroup(String name) throws Exception {
    var samples =
        new SampleRequests(
            name,
            admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).topicId(name).get());
    Clients.waitUntil(
        name + " is writable",
        () -> fetchErrors(samples.createRequest(ApiKeys.PRODUCE, 9), 9).isEmpty());
    Clients.waitUntil(
        name + " has a coordinator",
        () -> fetchErrors(samples.createRequest(ApiKeys.OFFSET_COMMIT, 8), 8).isEmpty());
    return samples;
  }

  /** Returns the errors at all levels of the response. */
  private static Set<Errors> fetchErrors(ApiMessage request, int version) throws IOException {
    return ERROR_CODE
        .matcher(anonymous.sendRequest(request, version, ApiMessage.class).toString())
        .results()
        .map(code -> Errors.forCode(Short.parseShort(code.group(1))))
        .collect(Collectors.toSet());
  }

  /** Two rights on the cluster are always denied, because they replace rights on topics. */
  private static void allowEverythingExcept(List<Right> denied) throws Exception {
    replaceAcls(
        Stream.of(
                ResourceType.TOPIC,
                ResourceType.GROUP,
                ResourceType.CLUSTER,
                ResourceType.TRANSACTIONAL_ID)
            .map(type -> new Right(AclOperation.ALL, type))
            .toList(),
        Stream.concat(
                denied.stream(),
                Stream.of(
                    new Right(AclOperation.IDEMPOTENT_WRITE, ResourceType.CLUSTER),
                    new Right(AclOperation.CLUSTER_ACTION, ResourceType.CLUSTER),
                    new Right(AclOperation.CREATE, ResourceType.CLUSTER)))
            .toList());
  }

  private static void replaceAcls(List<Right> allowed, List<Right> denied) throws Exception {
    admin
        .deleteAcls(
            List.of(
                new AclBindingFilter(
                    ResourcePatternFilter.ANY,
                    new AccessControlEntryFilter(
                        "User:ANONYMOUS", null, AclOperation.ANY, AclPermissionType.ANY))))
        .all()
        .get();
    admin
        .createAcls(
            Stream.concat(
                    allowed.stream().map(right -> right.createAcl(AclPermissionType.ALLOW)),
                    denied.stream().map(right -> right.createAcl(AclPermissionType.DENY)))
                .toList())
        .all()
        .get();
  }
}
