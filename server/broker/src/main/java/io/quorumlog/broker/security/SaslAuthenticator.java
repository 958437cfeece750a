package io.quorumlog.broker.security;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Timer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The SASL exchange of one connection. A connection has one attempt, and a failure closes it. */
final class SaslAuthenticator {
  /** What all connections of a broker share. */
  record Shared(
      NodeRuntime runtime,
      EventLoop loop,
      CredentialVerifier verifier,
      DenialLog denials,
      long timeoutNanos,
      long failureDelayNanos) {}

  private static final String WRONG_CREDENTIALS = "invalid user name or password";

  private final Shared shared;
  private final List<String> enabledMechanisms;
  private final Consumer<String> closer;
  private final Timer timeout;
  private @Nullable String mechanismName;
  private boolean usesBareTokens;
  private @Nullable ScramExchange scram;

  /** The credential that the client has proven. */
  private @Nullable ScramCredential credential;

  SaslAuthenticator(Shared shared, List<String> enabledMechanisms, Consumer<String> closer) {
    this.shared = shared;
    this.enabledMechanisms = enabledMechanisms;
    this.closer = closer;
    timeout =
        shared.loop.schedule(
            shared.timeoutNanos,
            () -> closer.accept("it did not authenticate within sasl.authentication.timeout.ms"));
  }

  /** {@code authenticator} is null on a listener without SASL. */
  static void handleHandshake(
      @Nullable SaslAuthenticator authenticator,
      SaslHandshakeRequestData request,
      RequestContext context) {
    var response = new SaslHandshakeResponseData();
    if (authenticator == null || authenticator.mechanismName != null) {
      response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code());
    } else if (authenticator.enabledMechanisms.contains(request.mechanism())) {
      authenticator.mechanismName = request.mechanism();
      authenticator.usesBareTokens = context.getApiVersion() == 0;
      response.setMechanisms(authenticator.enabledMechanisms);
    } else {
      response
          .setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code())
          .setMechanisms(authenticator.enabledMechanisms);
    }
    context.sendResponse(response);
  }

  static void handleAuthenticate(
      @Nullable SaslAuthenticator authenticator,
      SaslAuthenticateRequestData request,
      RequestContext context) {
    if (authenticator == null
        || authenticator.mechanismName == null
        || authenticator.isAuthenticated()) {
      context.sendResponse(
          new SaslAuthenticateResponseData()
              .setErrorCode(Errors.ILLEGAL_SASL_STATE.code())
              .setErrorMessage("No SASL exchange is in progress on this connection."));
    } else {
      authenticator.handleToken(request.authBytes(), context);
    }
  }

  boolean isAuthenticated() {
    return credential != null;
  }

  boolean expectsBareToken() {
    return usesBareTokens && !isAuthenticated();
  }

  String getUserName() {
    return Objects.requireNonNull(credential).userName();
  }

  /**
   * A changed password leaves connections open, as in Kafka, so that clients can change theirs in
   * turn. A snapshot skips entries, so a change in it may have been a deletion and a creation.
   */
  void closeIfRevoked(MetadataDelta delta) {
    if (credential == null) {
      return;
    }
    ScramCredential previous = findCredential(delta.previousImage(), credential);
    ScramCredential current = findCredential(delta.image(), credential);
    if (current == null) {
      closer.accept("the credential of its user %s was deleted".formatted(credential.userName()));
    } else if (delta.image().getEndOffset() > delta.previousImage().getEndOffset() + 1
        && (previous == null || !Arrays.equals(previous.storedKey(), current.storedKey()))) {
      closer.accept(
          "a metadata snapshot has replaced the credential of its user " + credential.userName());
    }
  }

  private static @Nullable ScramCredential findCredential(
      ClusterImage image, ScramCredential proven) {
    return image.getSecurity().getCredential(proven.userName(), proven.mechanism());
  }

  void handleClose() {
    timeout.cancel();
  }

  void handleToken(byte[] token, RequestContext context) {
    // No later request is read until this one has its outcome.
    context.suspendReading();
    String text = new String(token, StandardCharsets.UTF_8);
    try {
      if (SecuritySettings.PLAIN.equals(mechanismName)) {
        verifyPlainMessage(text, context);
      } else if (scram == null) {
        ScramMechanism mechanism =
            ScramMechanism.SHA_256.getSaslName().equals(mechanismName)
                ? ScramMechanism.SHA_256
                : ScramMechanism.SHA_512;
        scram =
            new ScramExchange(
                text,
                userName -> shared.verifier.findCredential(userName, mechanism),
                shared.loop.getSecureRandom());
        sendToken(scram.getServerFirst(), context);
      } else {
        String serverFinal = scram.verifyProof(text);
        finishExchange(
            serverFinal != null && shared.verifier.isCurrent(scram.getCredential())
                ? scram.getCredential()
                : null,
            Objects.requireNonNullElse(serverFinal, ""),
            context);
      }
    } catch (IllegalArgumentException e) {
      failExchange(String.valueOf(e.getMessage()), context);
    }
  }

  /** RFC 4616: the authorization id, the user name and the password, separated by NUL. */
  private void verifyPlainMessage(String message, RequestContext context) {
    String[] fields = message.split("\0", -1);
    if (fields.length != 3
        || fields[2].isEmpty()
        || !(fields[0].isEmpty() || fields[0].equals(fields[1]))) {
      throw new IllegalArgumentException(
          "expected a user name, a password and no other authorization id");
    }
    if (!shared.verifier.verifyPassword(
        fields[1],
        fields[2],
        proven -> context.runContained(() -> finishExchange(proven, "", context)))) {
      // Clients retry after a disconnect, but not after an authentication error.
      shared.runtime.countEvent("security.password_queue_overflow");
      context.closeConnection("too many passwords are waiting to be checked");
    }
  }

  private void finishExchange(
      @Nullable ScramCredential proven, String finalToken, RequestContext context) {
    if (proven == null) {
      failExchange(WRONG_CREDENTIALS, context);
    } else {
      credential = proven;
      scram = null;
      timeout.cancel();
      sendToken(finalToken, context);
    }
  }

  private void sendToken(String token, RequestContext context) {
    byte[] bytes = token.getBytes(StandardCharsets.UTF_8);
    if (usesBareTokens) {
      context.sendEncodedResponse(output -> output.writeBytes(bytes));
    } else {
      context.sendResponse(
          new SaslAuthenticateResponseData().setErrorMessage(null).setAuthBytes(bytes));
    }
  }

  /** The log omits the user name, because it may be a password in the wrong field. */
  private void failExchange(String reason, RequestContext context) {
    shared.runtime.countEvent("security.authentication_failed");
    shared.denials.logFailedAuthentication(
        context.getClientHost(), String.valueOf(mechanismName), reason);
    shared.loop.schedule(
        shared.failureDelayNanos,
        () -> {
          if (!usesBareTokens) {
            context.sendResponse(
                new SaslAuthenticateResponseData()
                    .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                    .setErrorMessage(
                        "Authentication with %s failed: %s.".formatted(mechanismName, reason)));
          }
          closer.accept("authentication with %s failed: %s".formatted(mechanismName, reason));
        });
  }
}
