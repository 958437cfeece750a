package io.quorumlog.node.s3;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The current keys for the object store with which a broker has started. Thread-safe. */
public final class S3Credentials {
  private final Map<String, String> environment;
  private volatile S3Config config;

  private S3Credentials(S3Config config, Map<String, String> environment) {
    this.config = config;
    this.environment = environment;
  }

  /** Returns null, or throws, as {@link S3Config#parseSettings} does. */
  public static @Nullable S3Credentials parseSettings(
      Settings settings, Map<String, String> environment) {
    S3Config config = S3Config.parseSettings(settings, environment);
    return config == null ? null : new S3Credentials(config, environment);
  }

  /**
   * Uses the keys of {@code settings} for later requests, unless those name another store, which
   * takes effect only at the next start.
   *
   * @throws StartupException if the keys are incomplete, in which case nothing has changed
   */
  public void reloadKeys(Settings settings) {
    S3Config reloaded = S3Config.parseSettings(settings, environment);
    if (reloaded != null
        && reloaded.endpoint().equals(config.endpoint())
        && reloaded.bucket().equals(config.bucket())
        && reloaded.prefix().equals(config.prefix())) {
      config = reloaded;
    }
  }

  S3Config getConfig() {
    return config;
  }
}
