package io.quorumlog.systemtests.security;

import io.quorumlog.runtime.system.SecretFiles;
import io.quorumlog.systemtests.Commands;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** A key with a self-signed certificate for 127.0.0.1, as a PKCS12 file and as PEM text. */
public record Identity(Path keyStoreFile, String keyPem, String certificatePem) {
  public static final String STORE_PASSWORD = "store-password-4417";

  public static Identity generate(Path directory, String name) throws Exception {
    return generate(directory, name, "+0d");
  }

  /** The certificate is valid for 90 days from {@code startDate}, in keytool's format. */
  static Identity generate(Path directory, String name, String startDate) throws Exception {
    return generate(directory, name, startDate, "EC");
  }

  static Identity generate(Path directory, String name, String startDate, String keyAlgorithm)
      throws Exception {
    Path file = directory.resolve(name + ".p12");
    Commands.runProgram(
            "",
            List.of(System.getProperty("java.home") + "/bin/keytool"),
            "-genkeypair",
            "-alias",
            name,
            "-startdate",
            startDate,
            "-keyalg",
            keyAlgorithm,
            "-dname",
            "CN=" + name + ",O=Test",
            "-ext",
            "san=ip:127.0.0.1",
            "-ext",
            "bc:c",
            "-keystore",
            file,
            "-storepass",
            STORE_PASSWORD)
        .getSuccessfulOutput();
    SecretFiles.restrictToOwner(file);
    KeyStore store = KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray());
    return new Identity(
        file,
        formatPem("PRIVATE KEY", store.getKey(name, STORE_PASSWORD.toCharArray()).getEncoded()),
        formatPem("CERTIFICATE", store.getCertificate(name).getEncoded()));
  }

  /** Returns the settings with which a Java client or a node presents this identity. */
  Map<String, String> createKeySettings() {
    return Map.of(
        "ssl.keystore.type",
        "PEM",
        "ssl.keystore.key",
        keyPem,
        "ssl.keystore.certificate.chain",
        certificatePem);
  }

  private static String formatPem(String label, byte[] contents) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents), label);
  }
}
