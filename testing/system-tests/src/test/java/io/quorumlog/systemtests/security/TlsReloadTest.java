package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SecretFiles;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.NodeHttp;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No reload leaves a listener unusable, or with less protection than its configuration states. */
class TlsReloadTest {
  @TempDir Path directory;

  @Test
  void refusesKeyStoreThatCannotServeClients() throws Exception {
    Identity previous = Identity.generate(directory, "previous");
    Identity renewed = Identity.generate(directory, "renewed");
    NetworkSecurity security =
        NetworkSecurity.load(createSettings(previous.createKeySettings()), "INTERNAL");
    var expiries = security.listCertificateExpiries();

    Identity mismatched =
        new Identity(renewed.keyStoreFile(), previous.keyPem(), renewed.certificatePem());
    for (Map<String, String> keySettings :
        List.of(mismatched.createKeySettings(), createStoreWithoutKey(renewed))) {
      assertThatThrownBy(() -> reloadListeners(security, createSettings(keySettings)))
          .isInstanceOf(StartupException.class)
          .hasMessageContaining("the private key of its certificate");
    }
    Identity expired = Identity.generate(directory, "expired", "-100d");
    assertThatThrownBy(() -> reloadListeners(security, createSettings(expired.createKeySettings())))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("expired at");
    Identity future = Identity.generate(directory, "future", "+1d");
    assertThatThrownBy(() -> reloadListeners(security, createSettings(future.createKeySettings())))
        .hasMessageContaining("not valid before");
    Identity expiredIssuer =
        Identity.generate(Files.createDirectory(directory.resolve("issuer")), "renewed", "-100d");
    var chain =
        new Identity(
            renewed.keyStoreFile(),
            renewed.keyPem(),
            renewed.certificatePem() + "\n" + expiredIssuer.certificatePem());
    assertThatThrownBy(() -> reloadListeners(security, createSettings(chain.createKeySettings())))
        .hasMessageContaining("expired at");
    assertThat(security.listCertificateExpiries()).isEqualTo(expiries);

    reloadListeners(security, createSettings(renewed.createKeySettings()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ed25519", "RSASSA-PSS"})
  void reloadsPemKey(String keyAlgorithm) throws Exception {
    Identity previous = Identity.generate(directory, "previous", "-1d");
    NetworkSecurity security =
        NetworkSecurity.load(createSettings(previous.createKeySettings()), "INTERNAL");
    var expiries = security.listCertificateExpiries();
    Identity renewed = Identity.generate(directory, "renewed", "+0d", keyAlgorithm);

    reloadListeners(security, createSettings(renewed.createKeySettings()));

    assertThat(security.listCertificateExpiries()).isNotEqualTo(expiries);
  }

  @Test
  void loadsPemFileWithTrailingSpacesAndNamesInvalidFile() throws Exception {
    Identity node = Identity.generate(directory, "node");
    String pem = node.keyPem() + "\n" + node.certificatePem() + "\n";
    Path file = Files.writeString(directory.resolve("node.pem"), pem.replaceAll("\\R", " \t$0"));
    SecretFiles.restrictToOwner(file);
    Settings settings =
        createSettings(
            Map.of("ssl.keystore.type", "PEM", "ssl.keystore.location", file.toString()));
    assertThat(NetworkSecurity.load(settings, "INTERNAL").listCertificateExpiries()).isNotEmpty();

    Files.writeString(file, node.certificatePem());
    assertThatThrownBy(() -> NetworkSecurity.load(settings, "INTERNAL"))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("the key store is " + file);
  }

  @Test
  void enforcesAclsOnceListenerAuthenticatesClients() throws Exception {
    Identity node = Identity.generate(directory, "node");
    Map<String, String> trustSettings =
        Map.of("ssl.truststore.type", "PEM", "ssl.truststore.certificates", node.certificatePem());
    Map<String, String> settings = new HashMap<>(node.createKeySettings());
    settings.putAll(trustSettings);
    settings.put("listener.security.protocol.map", "PLAINTEXT:SSL");
    try (var cluster = TemporaryCluster.start(1, 1, settings)) {
      Map<String, Object> anonymousConfig = new HashMap<>(trustSettings);
      anonymousConfig.put("bootstrap.servers", cluster.getNode(1).getEndpoint().toString());
      anonymousConfig.put("security.protocol", "SSL");
      try (Admin anonymous = Admin.create(anonymousConfig)) {
        createTopic(anonymous, "before");

        Path file = cluster.getDirectory().getConfigFile(1);
        Map<String, String> values = PropertiesReader.readValues(file);
        values.put("ssl.client.auth", "requested");
        values.put("super.users", "User:CN=node,O=Test");
        PropertiesFiles.writeValues(file, values);
        Clients.waitUntil(
            "the file is reloaded",
            () -> NodeHttp.fetchText(cluster, 1, "/metrics").contains("config.reloaded"));

        assertThatThrownBy(() -> createTopic(anonymous, "after"))
            .hasCauseInstanceOf(TopicAuthorizationException.class);
      }
      Map<String, Object> superUserConfig = new HashMap<>(anonymousConfig);
      superUserConfig.putAll(node.createKeySettings());
      try (Admin superUser = Admin.create(superUserConfig)) {
        createTopic(superUser, "after");
      }
    }
  }

  private static void createTopic(Admin admin, String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).all().get();
  }

  private Settings createSettings(Map<String, String> keySettings) throws Exception {
    Path secretFile = Files.writeString(directory.resolve("secret"), "s".repeat(64));
    SecretFiles.restrictToOwner(secretFile);
    return new Settings(keySettings)
        .withValue("node.id", "1")
        .withValue("listener.security.protocol.map", "PLAINTEXT:SSL")
        .withValue("cluster.secret.file", secretFile.toString());
  }

  private Map<String, String> createStoreWithoutKey(Identity identity) throws Exception {
    char[] password = Identity.STORE_PASSWORD.toCharArray();
    KeyStore source = KeyStore.getInstance(identity.keyStoreFile().toFile(), password);
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("certificate", source.getCertificate(source.aliases().nextElement()));
    Path file = directory.resolve("no-key.p12");
    try (OutputStream output = Files.newOutputStream(file)) {
      store.store(output, password);
    }
    SecretFiles.restrictToOwner(file);
    return Map.of(
        "ssl.keystore.type",
        "PKCS12",
        "ssl.keystore.location",
        file.toString(),
        "ssl.keystore.password",
        Identity.STORE_PASSWORD);
  }

  private static void reloadListeners(NetworkSecurity security, Settings settings) {
    security.listTlsListenerNames().forEach(name -> security.reloadListener(settings, name));
  }
}
