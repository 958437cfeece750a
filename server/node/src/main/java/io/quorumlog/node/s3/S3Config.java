package io.quorumlog.node.s3;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.tier.TierSettings;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The validated {@link S3Settings}. Nothing else can supply an address or credentials: no profile
 * file, and no instance metadata service.
 *
 * @param sessionToken empty unless the credentials are temporary
 */
public record S3Config(
    URI endpoint,
    String bucket,
    String prefix,
    String region,
    boolean usesPathStyle,
    Duration timeout,
    String accessKeyId,
    String secretAccessKey,
    String sessionToken) {
  /**
   * Returns null if no store is configured.
   *
   * @throws StartupException if its configuration is incomplete
   */
  public static @Nullable S3Config parseSettings(
      Settings settings, Map<String, String> environment) {
    String endpoint = settings.get(S3Settings.ENDPOINT);
    String bucket = settings.get(S3Settings.BUCKET);
    if (endpoint.isEmpty() != bucket.isEmpty()) {
      throw new StartupException(
          "tiered storage needs both %s and %s"
              .formatted(S3Settings.ENDPOINT.key(), S3Settings.BUCKET.key()));
    }
    if (endpoint.isEmpty()) {
      return null;
    }
    String keyId = settings.get(S3Settings.ACCESS_KEY_ID);
    String secret = settings.get(S3Settings.SECRET_ACCESS_KEY);
    String sessionToken = "";
    if (keyId.isEmpty() && secret.isEmpty()) {
      keyId = environment.getOrDefault("AWS_ACCESS_KEY_ID", "").strip();
      secret = environment.getOrDefault("AWS_SECRET_ACCESS_KEY", "").strip();
      sessionToken = environment.getOrDefault("AWS_SESSION_TOKEN", "").strip();
    }
    if (keyId.isEmpty() || secret.isEmpty()) {
      throw new StartupException(
          "tiered storage needs both %s and %s, or else the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
              .formatted(S3Settings.ACCESS_KEY_ID.key(), S3Settings.SECRET_ACCESS_KEY.key()));
    }
    return new S3Config(
        URI.create(endpoint),
        bucket,
        settings.get(S3Settings.PREFIX),
        settings.get(S3Settings.REGION),
        settings.get(S3Settings.USES_PATH_STYLE),
        settings.get(TierSettings.REQUEST_TIMEOUT),
        keyId,
        secret,
        sessionToken);
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "bucket %s at %s".formatted(bucket, endpoint);
  }
}
