package io.quorumlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.security.AuthorizationBarrier;
import io.quorumlog.broker.security.ClientSecurity;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.KafkaServer;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UnregisterBrokerResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker whose image lags behind the revocation of an authenticated user's rights. */
class RevocationTest {
  private static final Endpoint ENDPOINT = new Endpoint("broker", 9092);
  private static final ScramMechanism MECHANISM = ScramMechanism.SHA_256;
  private static final byte[] SALT = {1};
  private static final Acl ALTER_CLUSTER =
      new Acl(
          "User:alice",
          "*",
          ResourceType.CLUSTER.code(),
          Resource.CLUSTER_NAME,
          false,
          AclOperation.ALTER.code(),
          true);

  private final Simulator simulator = new Simulator(1);
  private final NodeRuntime runtime = simulator.addMachine("broker").startProcess();
  private final EventLoop loop = runtime.createEventLoop("broker");
  private final MetadataLoader metadata = new MetadataLoader(loop);

  /** Committed changes that the broker applies only when a barrier asks for them. */
  private final List<SecurityChange> unappliedChanges = new ArrayList<>();

  private boolean isControllerReachable = true;
  private int handledCount;
  private TestClient client;

  @BeforeEach
  void authenticateClient() {
    var settings =
        new Settings(
            Map.of(
                "node.id",
                "1",
                "listener.security.protocol.map",
                "PLAINTEXT:SASL_PLAINTEXT",
                "connections.max.reauth.ms",
                "60000"));
    var security = new ClientSecurity(runtime, loop, settings, metadata);
    applyChanges(metadata, createPasswordChange("old"), new SecurityChange.AddAcl(ALTER_CLUSTER));
    ApiBinding<?> binding =
        ApiBinding.of(
            UnregisterBrokerRequestData.class,
            0,
            0,
            (_, context) -> {
              handledCount++;
              context.sendResponse(new UnregisterBrokerResponseData());
            });
    var barrier =
        new AuthorizationBarrier(
            StubProxies.createStub(
                ControllerSession.class, Map.of("sendAdminRequest", this::startBarrier)),
            Duration.ofSeconds(1));
    new KafkaServer(
            runtime, loop, settings, () -> null, security.secureBindings(List.of(binding), barrier))
        .startListening(
            new ClientListener("PLAINTEXT", SecurityProtocol.SASL_PLAINTEXT, ENDPOINT), security);
    client =
        new TestClient(
            simulator,
            simulator.addMachine("client").startProcess().createEventLoop("client"),
            ENDPOINT);
    assertThat(runScramExchange("alice").sessionLifetimeMs()).isEqualTo(60_000);
    assertThat(sendChange().waitForResponse().errorCode()).isZero();
    handledCount = 0;
  }

  @Test
  void refusesChangeOfUserWhoseAclWasDeleted() {
    unappliedChanges.add(new SecurityChange.RemoveAcl(ALTER_CLUSTER));

    assertThat(sendChange().waitForResponse().errorCode())
        .isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
    assertThat(handledCount).isZero();
  }

  @Test
  void dropsChangeOfUserWhoseCredentialWasDeleted() {
    unappliedChanges.add(new SecurityChange.RemoveCredential("alice", MECHANISM));

    sendChange();

    simulator.waitUntil("the connection is closed", () -> client.closeReason != null);
    assertThat(handledCount).isZero();
  }

  @Test
  void refusesChangeIfRightsCannotBeConfirmed() {
    isControllerReachable = false;

    assertThat(sendChange().waitForResponse().errorCode())
        .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    assertThat(handledCount).isZero();
  }

  @Test
  void closesConnectionOnlyIfSnapshotMayHideDeletionOfItsCredential() {
    applyChanges(metadata, createPasswordChange("changed"));
    loadSnapshotAfter(
        new SecurityChange.RemoveAcl(ALTER_CLUSTER), new SecurityChange.AddAcl(ALTER_CLUSTER));
    assertThat(client.closeReason).isNull();

    loadSnapshotAfter(
        new SecurityChange.RemoveCredential("alice", MECHANISM), createPasswordChange("new"));
    assertThat(client.closeReason).isNotNull();
  }

  @Test
  void dropsRequestAfterSessionHasExpired() {
    simulator.runFor(Duration.ofSeconds(61));

    sendChange();

    simulator.waitUntil("the connection is closed", () -> client.closeReason != null);
    assertThat(handledCount).isZero();
  }

  @Test
  void renewsExpiredSession() {
    simulator.runFor(Duration.ofSeconds(61));

    assertThat(runScramExchange("alice").sessionLifetimeMs()).isEqualTo(60_000);

    assertThat(sendChange().waitForResponse().errorCode()).isZero();
  }

  @Test
  void refusesReauthenticationWithChangedPassword() {
    applyChanges(metadata, createPasswordChange("new"));

    assertThat(runScramExchange("alice").errorCode())
        .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
    simulator.waitUntil("the connection is closed", () -> client.closeReason != null);
  }

  @Test
  void refusesReauthenticationAsOtherUser() {
    applyChanges(metadata, createPasswordChange("bob", "old"));

    assertThat(runScramExchange("bob").errorMessage()).contains("cannot change the user");
    simulator.waitUntil("the connection is closed", () -> client.closeReason != null);
  }

  @Test
  void refusesReauthenticationWithOtherMechanism() {
    var handshake = new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-512");

    assertThat(
            client
                .sendRequest(handshake, 1, SaslHandshakeResponseData.class)
                .waitForResponse()
                .errorCode())
        .isEqualTo(Errors.ILLEGAL_SASL_STATE.code());
  }

  private void loadSnapshotAfter(SecurityChange... changes) {
    var source = new MetadataLoader(loop);
    source.loadSnapshot(metadata.getImage().getEndOffset(), metadata.captureSnapshot().get());
    for (SecurityChange change : changes) {
      applyChanges(source, change);
    }
    loop.execute(
        () ->
            metadata.loadSnapshot(
                source.getImage().getEndOffset(), source.captureSnapshot().get()));
    simulator.runFor(Duration.ofMillis(100));
  }

  private TestClient.Call<UnregisterBrokerResponseData> sendChange() {
    return client.sendRequest(
        new UnregisterBrokerRequestData(), 0, UnregisterBrokerResponseData.class);
  }

  // The proxy passes the Consumer<byte[]> of sendAdminRequest as an Object.
  @SuppressWarnings("unchecked")
  private Object startBarrier(Object[] arguments) {
    return loop.schedule(
        1_000_000,
        () -> {
          applyChanges(metadata, unappliedChanges.toArray(SecurityChange[]::new));
          ((Consumer<byte[]>) arguments[2]).accept(isControllerReachable ? new byte[0] : null);
        });
  }

  private SaslAuthenticateResponseData runScramExchange(String userName) {
    client
        .sendRequest(
            new SaslHandshakeRequestData().setMechanism(MECHANISM.getSaslName()),
            1,
            SaslHandshakeResponseData.class)
        .waitForResponse();
    String clientFirst = "n=" + userName + ",r=nonce";
    String serverFirst =
        new String(sendToken("n,," + clientFirst).authBytes(), StandardCharsets.UTF_8);
    String clientFinal = "c=biws," + serverFirst.split(",", 2)[0];
    byte[] proof = MECHANISM.computeMac(MECHANISM.saltPassword("old", SALT, 4096), "Client Key");
    byte[] signature =
        MECHANISM.computeMac(
            MECHANISM.computeHash(proof), String.join(",", clientFirst, serverFirst, clientFinal));
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= signature[index];
    }
    var response = sendToken(clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof));
    if (response.errorCode() == 0) {
      assertThat(response.authBytes()).asString(StandardCharsets.UTF_8).startsWith("v=");
    }
    return response;
  }

  private SaslAuthenticateResponseData sendToken(String token) {
    var request =
        new SaslAuthenticateRequestData().setAuthBytes(token.getBytes(StandardCharsets.UTF_8));
    return client.sendRequest(request, 2, SaslAuthenticateResponseData.class).waitForResponse();
  }

  private static SecurityChange createPasswordChange(String password) {
    return createPasswordChange("alice", password);
  }

  private static SecurityChange createPasswordChange(String userName, String password) {
    return new SecurityChange.SetCredential(
        MECHANISM.createCredential(
            userName, MECHANISM.saltPassword(password, SALT, 4096), SALT, 4096));
  }

  private static void applyChanges(MetadataLoader loader, SecurityChange... changes) {
    loader.applyEntry(
        loader.getImage().getEndOffset(),
        MetadataBatches.encode(List.of(new MetadataRecord.ChangeSecurity(List.of(changes)))));
  }
}
