package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.NodeHttp;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates are renewed by replacing their files. */
class CertificateReloadTest {
  @TempDir Path directory;

  @Test
  void usesRenewedCertificateForClientsAndNodes() throws Exception {
    try (var secured =
        new SecuredCluster(
            directory,
            1,
            Map.of("default.replication.factor", "1", "offsets.topic.replication.factor", "1"))) {
      Path keyStoreFile = secured.nodeIdentity.keyStoreFile();
      Files.writeString(keyStoreFile, "a half-written file");
      Clients.waitUntil(
          "the reload fails", () -> fetchMetrics(secured).contains("config.reload_failed"));
      assertThat(fetchCertificate(secured).getSubjectX500Principal().getName()).contains("CN=node");

      // From here on nothing trusts the first certificate.
      Identity renewed = Identity.generate(directory, "renewed");
      Files.move(renewed.keyStoreFile(), keyStoreFile, StandardCopyOption.ATOMIC_MOVE);
      Files.writeString(secured.trustedCertificatesFile, renewed.certificatePem());
      X509Certificate certificate = readTrustedCertificate(secured);
      double expirySeconds = (double) certificate.getNotAfter().toInstant().getEpochSecond();
      // Each listener is reloaded separately.
      for (String labels :
          List.of(
              "listener=\"INTERNAL\",store=\"key\"",
              "listener=\"INTERNAL\",store=\"trust\"",
              "listener=\"SASL_SSL\",store=\"key\"")) {
        String series =
            "quorumlog_certificate_expiry_timestamp_seconds{%s} %s"
                .formatted(labels, expirySeconds);
        Clients.waitUntil(series + " is exported", () -> fetchMetrics(secured).contains(series));
      }
      assertThat(fetchCertificate(secured)).isEqualTo(certificate);

      long brokerPid = secured.cluster.getNode(1).pid();
      secured.cluster.killNode(Topology.FIRST_CONTROLLER_ID);
      secured.cluster.startStoppedNodes();
      secured.createUser("created-over-new-links", "password");
      assertThat(secured.cluster.getNode(1).pid()).isEqualTo(brokerPid);
    }
  }

  @Test
  void renewsCertificateAlthoughTrustStoreOfOtherListenerIsInvalid() throws Exception {
    try (var secured = new SecuredCluster(directory, 1, Map.of())) {
      Identity renewed = Identity.generate(directory, "renewed");
      Path file = secured.cluster.getDirectory().getConfigFile(1);
      Map<String, String> values = PropertiesReader.readValues(file);
      values.put(
          "listener.name.ssl.ssl.truststore.location",
          Files.writeString(directory.resolve("invalid.pem"), "a half-written file").toString());
      values.put("listener.name.sasl_ssl.ssl.keystore.location", renewed.keyStoreFile().toString());
      Files.writeString(
          secured.trustedCertificatesFile,
          renewed.certificatePem() + Files.readString(secured.trustedCertificatesFile));
      PropertiesFiles.writeValues(file, values);

      Clients.waitUntil(
          "the renewed certificate is in use",
          () -> {
            try {
              return fetchCertificate(secured).equals(readTrustedCertificate(secured));
            } catch (SSLException _) {
              return false;
            }
          });
      Clients.waitUntil(
          "the other reload fails", () -> fetchMetrics(secured).contains("config.reload_failed"));
    }
  }

  /** The repair changes no polled attribute, like chown or the end of a read error. */
  @Test
  void refusesUnterminatedCertificateAndRetriesFailedReload() throws Exception {
    try (var secured =
        new SecuredCluster(
            directory,
            1,
            Map.of("default.replication.factor", "1", "offsets.topic.replication.factor", "1"))) {
      Path file = secured.trustedCertificatesFile;
      String addedPem = Identity.generate(directory, "added").certificatePem();
      String originalPem = Files.readString(file);
      Path replacement =
          Files.writeString(
              directory.resolve("replacement.pem"),
              originalPem + addedPem.replace("-----END", "        "));
      FileTime modifiedTime = Files.getLastModifiedTime(replacement);
      Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
      Clients.waitUntil("a reload ends", () -> fetchMetrics(secured).contains("config.reload"));
      assertThat(fetchMetrics(secured)).doesNotContain("config.reloaded");

      var brokers = List.of(secured.cluster.getNode(1));
      secured.cluster.getProcesses().signalNodes(brokers, Signal.STOP);
      Files.setLastModifiedTime(Files.writeString(file, originalPem + addedPem), modifiedTime);
      secured.cluster.getProcesses().signalNodes(brokers, Signal.CONT);

      Clients.waitUntil("it is reloaded", () -> fetchMetrics(secured).contains("config.reloaded"));
    }
  }

  private static String fetchMetrics(SecuredCluster secured) throws Exception {
    return NodeHttp.fetchText(secured.cluster, 1, "/metrics");
  }

  private static X509Certificate readTrustedCertificate(SecuredCluster secured) throws Exception {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificates(
                new ByteArrayInputStream(Files.readAllBytes(secured.trustedCertificatesFile)))
            .iterator()
            .next();
  }

  private static X509Certificate fetchCertificate(SecuredCluster secured) throws Exception {
    KeyStore trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    trustStore.setCertificateEntry("trusted", readTrustedCertificate(secured));
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    Endpoint endpoint = secured.getEndpoint(1, "SASL_SSL");
    try (var socket =
        (SSLSocket) context.getSocketFactory().createSocket(endpoint.host(), endpoint.port())) {
      return (X509Certificate) socket.getSession().getPeerCertificates()[0];
    }
  }
}
