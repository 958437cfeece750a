package io.quorumlog.broker.security;

import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds credentials and checks passwords, in ways that do not show whether a user exists. */
final class CredentialVerifier {
  private final MetadataView metadata;
  private final AuthenticationWorker worker;

  CredentialVerifier(EventLoop loop, MetadataView metadata) {
    worker = new AuthenticationWorker(loop, "password-hash");
    this.metadata = metadata;
  }

  /**
   * Returns the user's credential, or else one that no password matches. Its salt is the same on
   * every broker and at every attempt, as a real one is.
   */
  ScramCredential findCredential(String userName, ScramMechanism mechanism) {
    byte[] salt =
        ScramMechanism.formatSalt(metadata.getClusterId() + mechanism.getSaslName() + userName);
    return Objects.requireNonNullElse(
        metadata.getImage().getSecurity().getCredential(userName, mechanism),
        new ScramCredential(
            userName,
            mechanism,
            ScramMechanism.MIN_ITERATION_COUNT,
            salt,
            new byte[1],
            new byte[1]));
  }

  /** Returns false if the user does not exist, or its password has changed during the exchange. */
  boolean isCurrent(ScramCredential credential) {
    ScramCredential current =
        metadata
            .getImage()
            .getSecurity()
            .getCredential(credential.userName(), credential.mechanism());
    return current != null && MessageDigest.isEqual(current.storedKey(), credential.storedKey());
  }

  /**
   * Hashes {@code password} on the worker, and reports the credential that it matches, or null.
   * Returns false, and reports nothing, if too many passwords are waiting.
   */
  boolean verifyPassword(
      String userName, String password, Consumer<@Nullable ScramCredential> callback) {
    SecurityImage image = metadata.getImage().getSecurity();
    ScramMechanism mechanism =
        image.getCredential(userName, ScramMechanism.SHA_256) == null
                && image.getCredential(userName, ScramMechanism.SHA_512) != null
            ? ScramMechanism.SHA_512
            : ScramMechanism.SHA_256;
    ScramCredential stored = findCredential(userName, mechanism);
    return worker.trySubmit(
        () ->
            mechanism.createCredential(
                userName,
                mechanism.saltPassword(password, stored.salt(), stored.iterationCount()),
                stored.salt(),
                stored.iterationCount()),
        derived -> callback.accept(isCurrent(derived) ? derived : null),
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }
}
