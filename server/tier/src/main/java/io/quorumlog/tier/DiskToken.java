package io.quorumlog.tier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.runtime.NodeIdentity;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An empty object beside the claims, which names a data directory of the store's owner in a way
 * that no copy of its files reproduces. A copy that starts first with its original's addresses
 * differs in nothing else.
 */
final class DiskToken {
  private final TierEnvironment environment;
  private final StoreClient client;
  private final String name;

  /** Blocks, so call it during start-up. */
  DiskToken(TierEnvironment environment, StoreClient client) {
    this.environment = environment;
    this.client = client;
    this.name =
        environment.settings().get(NodeSettings.NODE_ID)
            + "_"
            + UUID.nameUUIDFromBytes(
                NodeIdentity.readFileIdentity(environment.runtime().getDisk()).getBytes(UTF_8));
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
          if (names == null || names.contains(name)) {
            callback.accept(names != null);
          } else {
            client.putObject(getPrefix() + name, List.of(), callback);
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
        names -> callback.accept(names == null ? null : !names.isEmpty() && !names.contains(name)));
  }

  private String getPrefix() {
    return client.getClaimPrefix() + "disks/";
  }
}
