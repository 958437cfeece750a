package io.quorumlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.node.s3.S3Config;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3ConfigTest {
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID",
          "id",
          "AWS_SECRET_ACCESS_KEY",
          "hidden",
          "AWS_SESSION_TOKEN",
          "token");
  private static final Settings STORE =
      new Settings(
          Map.of(
              "remote.log.s3.endpoint",
              "http://127.0.0.1:9000",
              "remote.log.s3.bucket",
              "records"));

  @Test
  void configuresNoStoreFromEnvironmentAlone() {
    assertThat(S3Config.parseSettings(new Settings(Map.of()), ENVIRONMENT)).isNull();
  }

  @Test
  void prefersConfiguredCredentialsAndNeverMixesSources() {
    Settings withKeyId = STORE.withValue("remote.log.s3.access.key.id", "configured");

    assertThat(S3Config.parseSettings(STORE, ENVIRONMENT))
        .returns("token", S3Config::sessionToken)
        .asString()
        .doesNotContain("hidden", "token");
    assertThat(
            S3Config.parseSettings(
                withKeyId.withValue("remote.log.s3.secret.access.key", "secret"), ENVIRONMENT))
        .returns("configured", S3Config::accessKeyId)
        .returns("", S3Config::sessionToken);
    assertThatThrownBy(() -> S3Config.parseSettings(withKeyId, ENVIRONMENT))
        .hasMessageContaining("remote.log.s3.secret.access.key");
  }

  @Test
  void requiresCredentials() {
    assertThatThrownBy(() -> S3Config.parseSettings(STORE, Map.of()))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("AWS_ACCESS_KEY_ID");
  }

  @ParameterizedTest
  @CsvSource({
    "remote.log.s3.endpoint, ''",
    "remote.log.s3.endpoint, 127.0.0.1:9000",
    "remote.log.s3.endpoint, http://127.0.0.1:9000/records",
    "remote.log.s3.endpoint, http://127.0.0.1:port",
    "remote.log.s3.bucket, ''",
    "remote.log.s3.prefix, /absolute",
    "remote.log.s3.prefix, ../other",
    "remote.log.s3.region, ''"
  })
  void namesKeyOfInvalidValue(String key, String value) {
    assertThatThrownBy(() -> S3Config.parseSettings(STORE.withValue(key, value), ENVIRONMENT))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(key);
  }
}
