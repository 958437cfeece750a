package io.quorumlog.systemtests.clients;

import io.quorumlog.systemtests.Commands;
import io.quorumlog.systemtests.clients.ClientPair.Profile;
import io.quorumlog.systemtests.security.SecuredCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The clients over TLS with each SASL mechanism, through a broker failover. */
class SecuredClientMatrixTest {
  private static final String PASSWORD = "matrix-password";

  /** Sarama 1.22 has no SCRAM implementation of its own. */
  private static final Map<String, String> MECHANISMS_BY_PROFILE =
      Map.of(
          "java-4",
          "SCRAM-SHA-512",
          "java-3",
          "PLAIN",
          "confluent-kafka",
          "SCRAM-SHA-512",
          "confluent-kafka-kip-848",
          "PLAIN",
          "kcat",
          "SCRAM-SHA-256",
          "kafka-python",
          "SCRAM-SHA-256",
          "kafkajs",
          "SCRAM-SHA-512",
          "sarama",
          "PLAIN");

  static final List<Profile> PROFILES =
      ClientMatrixTest.PROFILES.stream()
          .filter(profile -> MECHANISMS_BY_PROFILE.containsKey(profile.name()))
          .toList();

  private static final WorkloadRunner RUNNER = new WorkloadRunner();

  @BeforeAll
  static void runAllClientsThroughFailover(@TempDir Path directory) throws Exception {
    // The test reads the logs anonymously.
    try (var secured =
            new SecuredCluster(directory, 3, Map.of("super.users", "User:admin;User:ANONYMOUS"));
        RUNNER) {
      secured.createUser("application", PASSWORD);
      Commands.runKafkaTool(
              "",
              "AclCommand",
              (Object[])
                  "--bootstrap-server %s --add --allow-principal User:application --producer --consumer --topic * --group *"
                      .formatted(secured.cluster.getBootstrapServers())
                      .split(" ", -1))
          .getSuccessfulOutput();
      for (Profile profile : PROFILES) {
        if (profile.driver().isAvailable()) {
          RUNNER.addWorkload(
              profile.name(),
              new ClientPair(
                  secured.cluster,
                  profile,
                  secured.getBootstrapServers("SASL_SSL"),
                  listSettings(profile, secured.trustedCertificatesFile)));
        }
      }
      RUNNER.waitForProgress();
      secured.cluster.killNode(1);
      RUNNER.waitForProgress();
      Topics.restoreCluster(secured.cluster);
      Topics.waitForFailback(secured.cluster);
      RUNNER.waitForProgress();
      RUNNER.verifyResults();
    }
  }

  @ParameterizedTest
  @FieldSource("PROFILES")
  void deliversEveryRecord(Profile profile) throws Throwable {
    profile.driver().skipTestUnlessAvailable();
    RUNNER.requireSuccess(profile.name());
  }

  private static List<String> listSettings(Profile profile, Path certificatesFile) {
    String mechanism = MECHANISMS_BY_PROFILE.get(profile.name());
    return Stream.concat(
            Stream.of("security.protocol=SASL_SSL", "sasl.mechanism=" + mechanism),
            profile.name().startsWith("java")
                ? Stream.of(
                    "ssl.truststore.type=PEM",
                    "ssl.truststore.location=" + certificatesFile,
                    "sasl.jaas.config="
                        + SecuredCluster.formatJaasConfig(mechanism, "application", PASSWORD))
                : Stream.of(
                    "ssl.ca.location=" + certificatesFile,
                    "sasl.username=application",
                    "sasl.password=" + PASSWORD))
        .toList();
  }
}
