package io.quorumlog.fuzz;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Runs changed SASL exchanges, and then any requests as a user with ACLs for topic "a" and group
 * "g" only. A client without the password is never served, one with it and unchanged tokens always
 * is, and the user changes no other metadata.
 */
final class AuthenticationTarget implements Target {
  private static final Endpoint SASL_ENDPOINT = new Endpoint("broker-1", 9094);

  @Override
  public void runInput(FuzzInput input) throws IOException {
    SimulatedCluster cluster =
        Clusters.startCluster(
            Clusters.configureCluster(1, 1)
                .clientListener("SASL_SSL", SASL_ENDPOINT.port())
                .setting("super.users", "User:ANONYMOUS")
                .setting("connection.failed.authentication.delay.ms", 1));
    cluster.stopCheckingHistory();
    cluster.createTopic("a", 1, 1);
    cluster.createTopic("b", 1, 1);
    RawClient administrator = new RawClient(cluster.getSimulator(), 1);
    createUser(administrator);
    var apis =
        List.copyOf(
            administrator
                .exchangeRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                .apiKeys());
    FieldValues values = new FieldValues();
    cluster.getImage().getTopics().forEach(topic -> values.addTopicId(topic.getId()));
    List<Object> expectedMetadata = listProtectedMetadata(cluster.getImage());

    RawClient client = new RawClient(cluster.getSimulator(), SASL_ENDPOINT);
    while (input.hasBytes()) {
      int requestCount = attemptLogin(input, client) ? 16 : input.readIndex(2);
      for (; requestCount > 0; requestCount--) {
        RequestTarget.sendRequest(input, values, client, input.readChoice(apis));
        cluster.getSimulator().runFor(Duration.ofMillis(5));
        RequestTarget.learnFromResponses(client, values);
      }
      client.closeConnection();
    }
    Clusters.checkNoHandlerFailed(cluster);
    if (!listProtectedMetadata(cluster.getImage()).equals(expectedMetadata)) {
      throw new AssertionError("a request without an ACL has changed the metadata");
    }
  }

  /** Returns whether the connection is served afterwards. */
  private static boolean attemptLogin(FuzzInput input, RawClient client) {
    boolean knowsPassword = !input.readOneIn(3);
    boolean changesTokens = input.readOneIn(2);
    var login =
        new SaslLogin(
            client,
            input.readOneIn(3),
            token -> changesTokens && input.readOneIn(2) ? input.mutateBytes(token, 0) : token);
    if (input.readOneIn(4)) {
      login.runPlain(knowsPassword);
    } else {
      login.runScram(knowsPassword);
    }
    client.sendRequest(new MetadataRequestData(), 12);
    boolean isServed = client.waitForResponseOrClose() != null;
    if (isServed ? !knowsPassword : knowsPassword && !changesTokens) {
      throw new AssertionError(
          "isServed=%s with knowsPassword=%s and changesTokens=%s"
              .formatted(isServed, knowsPassword, changesTokens));
    }
    return isServed;
  }

  private static List<Object> listProtectedMetadata(ClusterImage image) {
    return List.of(
        image.getSecurity(),
        image.getBrokerConfigs(),
        image.getFeatures(),
        image.getTopics().stream().filter(topic -> !topic.getName().equals("a")).toList());
  }

  static void createCredential(RawClient administrator) {
    var credential =
        new ScramCredentialUpsertion()
            .setName(SaslLogin.USER_NAME)
            .setMechanism((byte) 1)
            .setIterations(SaslLogin.ITERATION_COUNT)
            .setSalt(SaslLogin.getSalt())
            .setSaltedPassword(SaslLogin.getSaltedPassword());
    administrator.exchangeRequest(
        new AlterUserScramCredentialsRequestData().setUpsertions(List.of(credential)),
        0,
        ApiMessage.class);
  }

  private static void createUser(RawClient administrator) {
    createCredential(administrator);
    var acls = List.of(createAcl(ResourceType.TOPIC, "a"), createAcl(ResourceType.GROUP, "g"));
    administrator.exchangeRequest(
        new CreateAclsRequestData().setCreations(acls), 1, ApiMessage.class);
  }

  private static CreateAclsRequestData.AclCreation createAcl(ResourceType type, String name) {
    return new CreateAclsRequestData.AclCreation()
        .setResourceType(type.code())
        .setResourceName(name)
        .setResourcePatternType(PatternType.LITERAL.code())
        .setPrincipal("User:" + SaslLogin.USER_NAME)
        .setHost("*")
        .setOperation(AclOperation.ALL.code())
        .setPermissionType(AclPermissionType.ALLOW.code());
  }
}
