package io.quorumlog.node.s3;

import io.quorumlog.common.config.Setting;
import java.net.URI;
import java.util.List;

/** The address of a broker's object store, and the credentials for it. */
public final class S3Settings {
  public static final Setting<String> ENDPOINT =
      new Setting<>(
          "remote.log.s3.endpoint",
          "",
          S3Settings::parseEndpoint,
          "The URL of an S3-compatible server, which enables tiered storage. All brokers need the same bucket and prefix on it.");

  public static final Setting<String> BUCKET =
      Setting.ofString("remote.log.s3.bucket", "", "An existing bucket on that server.");

  public static final Setting<String> PREFIX =
      new Setting<>(
          "remote.log.s3.prefix",
          "",
          S3Settings::parsePrefix,
          "The directory in the bucket. The cluster's id follows it, so clusters can share one.");

  public static final Setting<String> REGION =
      new Setting<>(
          "remote.log.s3.region",
          "us-east-1",
          S3Settings::parseRegion,
          "The region for which requests are signed.");

  public static final Setting<Boolean> USES_PATH_STYLE =
      Setting.ofBoolean(
          "remote.log.s3.path.style",
          true,
          "Whether a request names the bucket in its path instead of its host name.");

  public static final Setting<String> ACCESS_KEY_ID =
      Setting.ofString(
          "remote.log.s3.access.key.id",
          "",
          "The access key. If it is empty, the environment variables AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN apply.");

  public static final Setting<String> SECRET_ACCESS_KEY =
      Setting.ofSecret("remote.log.s3.secret.access.key", "The secret of that access key.");

  /** The keys that a running broker reads again. */
  public static final List<Setting<?>> CREDENTIALS = List.of(ACCESS_KEY_ID, SECRET_ACCESS_KEY);

  public static final List<Setting<?>> ALL =
      List.of(ENDPOINT, BUCKET, PREFIX, REGION, USES_PATH_STYLE, ACCESS_KEY_ID, SECRET_ACCESS_KEY);

  private S3Settings() {}

  private static String parseEndpoint(String text) {
    if (!text.isEmpty()
        && (!text.matches("https?://[^/@?#]+/?") || URI.create(text).getHost() == null)) {
      throw new IllegalArgumentException("expected http://HOST[:PORT] or https://HOST[:PORT]");
    }
    return text;
  }

  /** Returns a prefix that is empty or ends with a slash. */
  private static String parsePrefix(String text) {
    String prefix = text.isEmpty() || text.endsWith("/") ? text : text + "/";
    if (!prefix.matches("([\\w-][\\w.-]*/)*")) {
      throw new IllegalArgumentException(
          "expected a relative path of letters, digits, '_', '-' and '.'");
    }
    return prefix;
  }

  private static String parseRegion(String text) {
    if (!text.matches("[\\w-]+")) {
      throw new IllegalArgumentException("expected a name such as us-east-1");
    }
    return text;
  }
}
