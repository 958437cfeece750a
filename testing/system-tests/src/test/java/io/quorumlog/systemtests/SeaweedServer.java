package io.quorumlog.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorumlog.launcher.FreePorts;
import io.quorumlog.node.s3.S3Settings;
import io.quorumlog.systemtests.security.Identity;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A SeaweedFS process on loopback that checks signatures. {@code .ci/install-seaweedfs} installs
 * it.
 */
public final class SeaweedServer implements AutoCloseable {
  private static final Path PROGRAM =
      Path.of(System.getProperty("user.home"), ".cache/quorumlog/seaweedfs/bin/weed");
  private static final String BUCKET = "records";
  private static final String ACCESS_KEY_ID = "test-key";
  private static final String SECRET_ACCESS_KEY = "test-secret";
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  private final Process process;
  private final URI endpoint;
  private final URI secureEndpoint;
  private final Identity identity;
  private final S3Client client;

  private SeaweedServer(Path directory) throws Exception {
    int basePort = FreePorts.findBasePort(2 * SERVICES.size() + 1);
    secureEndpoint = URI.create("https://127.0.0.1:" + (basePort + 2 * SERVICES.size()));
    identity = Identity.generate(directory, "store");
    Path identities =
        Files.writeString(
            directory.resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
    var builder =
        new ProcessBuilder(
            PROGRAM.toString(),
            "-logtostderr",
            "server",
            "-dir=" + directory,
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=100",
            "-volume.minFreeSpace=100MiB",
            "-filer.localSocket=" + directory.resolve("filer.sock"),
            "-s3",
            "-s3.ip.bind=127.0.0.1",
            "-s3.port.iceberg=0",
            "-s3.port.https=" + secureEndpoint.getPort(),
            "-s3.key.file=" + Files.writeString(directory.resolve("key.pem"), identity.keyPem()),
            "-s3.cert.file="
                + Files.writeString(
                    directory.resolve("certificate.pem"), identity.certificatePem()),
            "-s3.localSocket=" + directory.resolve("s3.sock"),
            "-s3.config=" + identities);
    for (String service : SERVICES) {
      int port = basePort + 2 * SERVICES.indexOf(service);
      builder.command().add("-%s.port=%d".formatted(service, port));
      builder.command().add("-%s.port.grpc=%d".formatted(service, port + 1));
    }
    process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("server.log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    endpoint = URI.create("http://127.0.0.1:" + basePort);
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            // The server has rejected an upload with the default chunked checksum, which brokers do
            // not use.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(
                options -> options.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY_ID, SECRET_ACCESS_KEY)))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .proxyConfiguration(
                        ProxyConfiguration.builder().useEnvironmentVariablesValues(false).build()))
            .build();
  }

  /** Returns once the bucket is writable. Without the program, a test is skipped outside CI. */
  public static SeaweedServer start(Path directory) throws Exception {
    assumeTrue(System.getenv("CI") != null || Files.exists(PROGRAM), PROGRAM + " is not installed");
    var server = new SeaweedServer(directory);
    Clients.waitUntil("SeaweedFS stores an object", server::tryWrite);
    return server;
  }

  public Map<String, String> getBrokerSettings() {
    return Map.of(
        S3Settings.ENDPOINT.key(), endpoint.toString(),
        S3Settings.BUCKET.key(), BUCKET,
        S3Settings.PREFIX.key(), "tier",
        S3Settings.ACCESS_KEY_ID.key(), ACCESS_KEY_ID,
        S3Settings.SECRET_ACCESS_KEY.key(), SECRET_ACCESS_KEY);
  }

  /** Returns the HTTPS address, whose certificate is self-signed. */
  public URI getSecureEndpoint() {
    return secureEndpoint;
  }

  /** Returns the JVM options with which a broker trusts that certificate. */
  public String getTrustOptions() {
    return "-Djavax.net.ssl.trustStore=%s -Djavax.net.ssl.trustStorePassword=%s"
        .formatted(identity.keyStoreFile(), Identity.STORE_PASSWORD);
  }

  /** Writes each object to the file that its key names. */
  public void downloadObjects(Path outputDirectory) throws IOException {
    for (String key : listKeys()) {
      Path file = outputDirectory.resolve(key);
      Files.createDirectories(file.getParent());
      client.getObject(request -> request.bucket(BUCKET).key(key), file);
    }
  }

  /** Reverses {@link #downloadObjects}. */
  public void uploadObjects(Path inputDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(inputDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String key = inputDirectory.relativize(file).toString();
        client.putObject(request -> request.bucket(BUCKET).key(key), file);
      }
    }
  }

  public List<String> listKeys() {
    return client
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix("tier/"))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  /** A paused server accepts connections, and answers nothing. */
  public void setPaused(boolean isPaused) throws Exception {
    Commands.runProgram(
            "", List.of("sh", "-c", "kill $0 $1"), isPaused ? "-STOP" : "-CONT", process.pid())
        .getSuccessfulOutput();
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }

  private boolean tryWrite() {
    try {
      if (client.listBuckets().buckets().isEmpty()) {
        client.createBucket(request -> request.bucket(BUCKET));
      }
      client.putObject(
          request -> request.bucket(BUCKET).key("probe"), RequestBody.fromBytes(new byte[1 << 16]));
      return true;
    } catch (SdkException _) {
      return false;
    }
  }
}
