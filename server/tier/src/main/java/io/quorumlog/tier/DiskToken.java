package io.quorumlog.tier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.runtime.DiskFingerprint;
import io.quorumlog.runtime.NodeIdentity;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An empty object beside the claims, which names a data directory of the store's owner in a way
 * that no copy reproduces, by its {@link DiskFingerprint}. A copy that starts first with its
 * original's addresses differs in nothing else. A directory has one token for each of its devices.
 */
final class DiskToken {
  private final TierEnvironment environment;
  private final StoreClient client;
  private final List<String> tokenNames;

  /** Blocks, so call it during start-up. */
  DiskToken(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.client = client;
    int brokerId = environment.settings().get(NodeSettings.NODE_ID);
    DiskFingerprint fingerprint = NodeIdentity.readFingerprint(environment.runtime().getDisk());
    this.tokenNames =
        (fingerprint.volumeIds().isEmpty() ? List.of("") : fingerprint.volumeIds())
            .stream()
                .map(volumeId -> (fingerprint.fileIdentity() + volumeId).getBytes(UTF_8))
                .map(bytes -> brokerId + "_" + UUID.nameUUIDFromBytes(bytes))
                .toList();
  }

  /**
   * Reports whether the store has the token, or may not have any at this feature level. It lists
   * the tokens each time, because the operator deletes them with the claims, and a peer may store
   * the same claim again before this broker notices.
   */
  void storeToken(Consumer<Boolean> callback) {
    if (!environment.hasTierProofs()) {
      callback.accept(true);
      return;
    }
    client.listDirectory(
        getPrefix(),
        names -> {
          if (names == null) {
            callback.accept(false);
          } else {
            putTokens(tokenNames.stream().filter(name -> !names.contains(name)).toList(), callback);
          }
        });
  }

  private void putTokens(List<String> names, Consumer<Boolean> callback) {
    if (names.isEmpty()) {
      callback.accept(true);
      return;
    }
    client.putObject(
        getPrefix() + names.getFirst(),
        List.of(),
        isStored -> {
          if (isStored) {
            putTokens(names.subList(1, names.size()), callback);
          } else {
            callback.accept(false);
          }
        });
  }

  /**
   * Reports whether the owner has stored tokens, and none of this data directory. The callback gets
   * null after a failure.
   */
  void checkForeignDisk(Consumer<@Nullable Boolean> callback) {
    client.listDirectory(
        getPrefix(),
        names ->
            callback.accept(
                names == null
                    ? null
                    : !names.isEmpty() && Collections.disjoint(names, tokenNames)));
  }

  private String getPrefix() {
    return client.getClaimPrefix() + "disks/";
  }
}
