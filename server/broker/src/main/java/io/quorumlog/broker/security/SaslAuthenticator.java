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
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The SASL exchanges of one connection. A failure closes it. A session with a lifetime is renewed
 * by another exchange with the same mechanism and user (KIP-368).
 */
final class SaslAuthenticator {
  /** What all connections of a broker share. */
  record Shared(
      NodeRuntime runtime,
      EventLoop loop,
      CredentialVerifier verifier,
      DenialLog denials,
      AuthenticationWorker tokenWorker,
      long maxLifetimeMillis,
      long timeoutNanos,
      long failureDelayNanos) {}

  /** The mechanisms of a listener. {@code tokenVerifier} is null without OAUTHBEARER. */
  record Mechanisms(List<String> names, @Nullable TokenVerifier tokenVerifier) {}

  private static final long NO_EXPIRY = Long.MAX_VALUE;

  /** Clients convert a lifetime to nanoseconds, which must not overflow. */
  private static final long MAX_LIFETIME_MILLIS = Duration.ofDays(36_500).toMillis();

  /** Applies the size limit of unauthenticated requests to a re-authentication. */
  private static final int MAX_TOKEN_BYTES = 18 << 10;

  private static final String WRONG_CREDENTIALS = "invalid user name or password";

  private final Shared shared;
  private final Mechanisms mechanisms;
  private final Consumer<String> closer;
  private final Timer timeout;
  private @Nullable String mechanismName;
  private boolean usesBareTokens;
  private @Nullable ScramExchange scram;

  /** True from a successful handshake to the end of its exchange. */
  private boolean expectsToken;

  private @Nullable String userName;
  private long expiryNanos = NO_EXPIRY;

  /** The credential that the client has proven, unless it has used a bearer token. */
  private @Nullable ScramCredential credential;

  /** The keys that may have signed the client's bearer token, or none. */
  private Set<String> keyThumbprints = Set.of();

  SaslAuthenticator(Shared shared, Mechanisms mechanisms, Consumer<String> closer) {
    this.shared = shared;
    this.mechanisms = mechanisms;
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
    if (authenticator == null || !authenticator.acceptsHandshake(request, context)) {
      response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code());
    } else if (authenticator.mechanisms.names.contains(request.mechanism())) {
      authenticator.expectsToken = true;
      authenticator.mechanismName = request.mechanism();
      authenticator.usesBareTokens = context.getApiVersion() == 0;
      response.setMechanisms(authenticator.mechanisms.names);
    } else {
      response
          .setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code())
          .setMechanisms(authenticator.mechanisms.names);
    }
    context.sendResponse(response);
  }

  static void handleAuthenticate(
      @Nullable SaslAuthenticator authenticator,
      SaslAuthenticateRequestData request,
      RequestContext context) {
    if (authenticator == null || !authenticator.expectsToken) {
      context.sendResponse(
          new SaslAuthenticateResponseData()
              .setErrorCode(Errors.ILLEGAL_SASL_STATE.code())
              .setErrorMessage("No SASL exchange is in progress on this connection."));
    } else {
      authenticator.handleToken(request.authBytes(), context);
    }
  }

  private boolean acceptsHandshake(SaslHandshakeRequestData request, RequestContext context) {
    return mechanismName == null
        || (!expectsToken
            && expiryNanos != NO_EXPIRY
            && context.getApiVersion() > 0
            && mechanismName.equals(request.mechanism()));
  }

  boolean isAuthenticated() {
    return userName != null;
  }

  boolean isExpired() {
    return expiryNanos != NO_EXPIRY && shared.loop.getNanos() >= expiryNanos;
  }

  boolean expectsBareToken() {
    return usesBareTokens && !isAuthenticated();
  }

  String getUserName() {
    return Objects.requireNonNull(userName);
  }

  /**
   * A changed password expires the session, so that started requests, such as that change itself,
   * get their responses. A snapshot skips entries, so a change in it may have been a deletion and a
   * creation.
   */
  void closeIfRevoked(MetadataDelta delta) {
    if (credential == null) {
      return;
    }
    ScramCredential current = findCredential(delta.image(), credential);
    if (current == null) {
      closer.accept("the credential of its user %s was deleted".formatted(credential.userName()));
    } else if (!Arrays.equals(credential.storedKey(), current.storedKey())) {
      ScramCredential previous = findCredential(delta.previousImage(), credential);
      if (delta.image().getEndOffset() > delta.previousImage().getEndOffset() + 1
          && (previous == null || !Arrays.equals(previous.storedKey(), current.storedKey()))) {
        closer.accept(
            "a metadata snapshot has replaced the credential of its user " + credential.userName());
      } else {
        expireSession();
      }
    }
  }

  boolean usesBearerToken() {
    return !keyThumbprints.isEmpty();
  }

  /** Expires the session if its token's key may be missing from {@code currentThumbprints}. */
  void expireIfKeyRemoved(Set<String> currentThumbprints) {
    if (!currentThumbprints.containsAll(keyThumbprints)) {
      expireSession();
    }
  }

  private void expireSession() {
    expiryNanos = Math.min(expiryNanos, shared.loop.getNanos());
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
    if (token.length > MAX_TOKEN_BYTES) {
      failExchange("the message exceeds %d bytes".formatted(MAX_TOKEN_BYTES), context);
      return;
    }
    String text = new String(token, StandardCharsets.UTF_8);
    try {
      if (SecuritySettings.PLAIN.equals(mechanismName)) {
        verifyPlainMessage(text, context);
      } else if (SecuritySettings.OAUTHBEARER.equals(mechanismName)) {
        verifyBearerMessage(BearerMessage.parse(text), context);
      } else if (scram == null) {
        ScramMechanism mechanism =
            ScramMechanism.SHA_256.getSaslName().equals(mechanismName)
                ? ScramMechanism.SHA_256
                : ScramMechanism.SHA_512;
        scram =
            new ScramExchange(
                text,
                name -> shared.verifier.findCredential(name, mechanism),
                shared.loop.getSecureRandom());
        sendToken(scram.getServerFirst(), 0, context);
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

  /** An outage of the issuer closes the connection without an error, so that the client retries. */
  private void verifyBearerMessage(BearerMessage message, RequestContext context) {
    TokenVerifier verifier = Objects.requireNonNull(mechanisms.tokenVerifier);
    if (!shared.tokenWorker.trySubmit(
        () -> verifier.verifyToken(message.token()),
        context.containFailures(
            result -> finishBearerExchange(message.authorizationId(), result, context)),
        failure -> {
          shared.runtime.countEvent("security.jwks_unavailable");
          shared.denials.logFailedAuthentication(
              context.getClientHost(), SecuritySettings.OAUTHBEARER, "the token's key is unknown");
          context.closeConnection(String.valueOf(failure.getMessage()));
        })) {
      shared.runtime.countEvent("security.token_queue_overflow");
      context.closeConnection("too many tokens are waiting to be checked");
    }
  }

  private void finishBearerExchange(
      String authorizationId, TokenVerifier.Result result, RequestContext context) {
    switch (result) {
      case TokenVerifier.Rejected(String reason) -> failExchange(reason, context);
      case TokenVerifier.Accepted(String name, long expiryMillis, Set<String> thumbprints) -> {
        if (authorizationId.isEmpty() || authorizationId.equals(name)) {
          keyThumbprints = thumbprints;
          startSession(
              name,
              null,
              Math.clamp(expiryMillis - shared.loop.getWallClockMillis(), 1, MAX_LIFETIME_MILLIS),
              "",
              context);
        } else {
          failExchange("the authorization id differs from the user name", context);
        }
      }
    }
  }

  private void finishExchange(
      @Nullable ScramCredential proven, String finalToken, RequestContext context) {
    if (proven == null) {
      failExchange(WRONG_CREDENTIALS, context);
    } else {
      startSession(proven.userName(), proven, NO_EXPIRY, finalToken, context);
    }
  }

  private void startSession(
      String provenName,
      @Nullable ScramCredential proven,
      long validityMillis,
      String finalToken,
      RequestContext context) {
    if (userName != null) {
      if (!userName.equals(provenName)) {
        failExchange("a re-authentication cannot change the user", context);
        return;
      }
      shared.runtime.countEvent("security.reauthenticated");
    }
    userName = provenName;
    credential = proven;
    scram = null;
    expectsToken = false;
    timeout.cancel();
    long lifetimeMillis =
        shared.maxLifetimeMillis == 0
            ? validityMillis
            : Math.min(validityMillis, shared.maxLifetimeMillis);
    boolean expires = lifetimeMillis != NO_EXPIRY;
    expiryNanos =
        expires
            ? shared.loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis)
            : NO_EXPIRY;
    sendToken(finalToken, expires ? lifetimeMillis : 0, context);
  }

  private void sendToken(String token, long lifetimeMillis, RequestContext context) {
    byte[] bytes = token.getBytes(StandardCharsets.UTF_8);
    if (usesBareTokens) {
      context.sendEncodedResponse(output -> output.writeBytes(bytes));
    } else {
      context.sendResponse(
          new SaslAuthenticateResponseData()
              .setErrorMessage(null)
              .setAuthBytes(bytes)
              .setSessionLifetimeMs(lifetimeMillis));
    }
  }

  /** The log omits the user name, because it may be a password in the wrong field. */
  private void failExchange(String reason, RequestContext context) {
    shared.runtime.countEvent(
        isAuthenticated() ? "security.reauthentication_failed" : "security.authentication_failed");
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
