package io.quorumlog.node.s3;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Uses only PutObject, GetObject, ListObjectsV2 and DeleteObject, which all such servers have. */
public final class S3ObjectStore implements ObjectStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final EventLoop loop;
  private final S3Config config;

  /** It is built in the background, because loading the SDK would delay a restart. */
  private final CompletableFuture<S3Client> client;

  private S3ObjectStore(EventLoop loop, S3Credentials credentials) {
    this.loop = loop;
    this.config = credentials.getConfig();
    this.client =
        CompletableFuture.supplyAsync(
            () -> createClient(config, credentials), Thread::startVirtualThread);
  }

  /** Sends no request. The return type keeps a caller's verification from loading this class. */
  public static ObjectStore open(EventLoop loop, S3Credentials credentials) {
    return new S3ObjectStore(loop, credentials);
  }

  @Override
  public String getEndpoint() {
    return config.endpoint().toString();
  }

  @Override
  public String getBucketName() {
    return config.bucket();
  }

  @Override
  public String getKeyPrefix() {
    return config.prefix();
  }

  @Override
  public void putObject(
      String key, List<ByteBuffer> parts, Runnable onSuccess, Consumer<IOException> onFailure) {
    runRequest(
        () -> {
          MessageDigest digest = MessageDigest.getInstance("MD5");
          parts.forEach(part -> digest.update(part.duplicate()));
          String contentMd5 = Base64.getEncoder().encodeToString(digest.digest());
          return client
              .join()
              .putObject(
                  request ->
                      request
                          .bucket(config.bucket())
                          .key(config.prefix() + key)
                          .contentMD5(contentMd5),
                  RequestBody.fromContentProvider(
                      () -> openParts(parts),
                      parts.stream().mapToLong(ByteBuffer::remaining).sum(),
                      "application/octet-stream"));
        },
        _ -> onSuccess.run(),
        onFailure);
  }

  @Override
  public void getRange(
      String key,
      int position,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {
    runRequest(
        () ->
            client
                .join()
                .getObject(
                    request ->
                        request
                            .bucket(config.bucket())
                            .key(config.prefix() + key)
                            .range("bytes=" + position + "-" + (position + length - 1L)),
                    (response, body) -> {
                      long sizeBytes =
                          Math.min(
                              length,
                              response.contentLength() == null ? length : response.contentLength());
                      byte[] bytes = new byte[(int) sizeBytes];
                      new DataInputStream(body).readFully(bytes);
                      return bytes;
                    }),
        onSuccess,
        onFailure);
  }

  @Override
  public void listNames(
      String prefix,
      boolean groupsDirectories,
      @Nullable String token,
      Consumer<Page> onSuccess,
      Consumer<IOException> onFailure) {
    String fullPrefix = config.prefix() + prefix;
    runRequest(
        () -> {
          ListObjectsV2Response response =
              client
                  .join()
                  .listObjectsV2(
                      request ->
                          request
                              .bucket(config.bucket())
                              .prefix(fullPrefix)
                              .delimiter(groupsDirectories ? "/" : null)
                              .continuationToken(token));
          // A server may fail after it has sent status 200. The SDK parses that as no keys.
          boolean isTruncated = Boolean.TRUE.equals(response.isTruncated());
          String nextToken = isTruncated ? response.nextContinuationToken() : null;
          if (response.isTruncated() == null
              || (isTruncated && (nextToken == null || nextToken.isEmpty()))) {
            throw new IOException(
                "the listing is incomplete: IsTruncated=%s, and it has no NextContinuationToken"
                    .formatted(response.isTruncated()));
          }
          return new Page(
              Stream.concat(
                      response.commonPrefixes().stream().map(CommonPrefix::prefix),
                      response.contents().stream().map(S3Object::key))
                  .map(key -> key.substring(fullPrefix.length()))
                  .toList(),
              nextToken);
        },
        onSuccess,
        onFailure);
  }

  @Override
  public void deleteObject(String key, Runnable onSuccess, Consumer<IOException> onFailure) {
    runRequest(
        () ->
            client
                .join()
                .deleteObject(
                    request -> request.bucket(config.bucket()).key(config.prefix() + key)),
        _ -> onSuccess.run(),
        // Some servers report an absent object.
        failure -> {
          if (failure instanceof FileNotFoundException) {
            onSuccess.run();
          } else {
            onFailure.accept(failure);
          }
        });
  }

  private static AwsCredentials convertKeys(S3Config config) {
    return config.sessionToken().isEmpty()
        ? AwsBasicCredentials.create(config.accessKeyId(), config.secretAccessKey())
        : AwsSessionCredentials.create(
            config.accessKeyId(), config.secretAccessKey(), config.sessionToken());
  }

  /** Each explicit value keeps the SDK from looking for one in files or at a metadata address. */
  private static S3Client createClient(S3Config config, S3Credentials credentials) {
    return S3Client.builder()
        .endpointOverride(config.endpoint())
        .region(Region.of(config.region()))
        .defaultsMode(DefaultsMode.STANDARD)
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .disableS3ExpressSessionAuth(true)
        .credentialsProvider(() -> convertKeys(credentials.getConfig()))
        .overrideConfiguration(
            overrides ->
                overrides
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(AwsRetryStrategy.standardRetryStrategy())
                    .apiCallTimeout(config.timeout()))
        // Many servers support neither trailing checksums nor chunked signatures.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(
            S3Configuration.builder()
                .pathStyleAccessEnabled(config.usesPathStyle())
                .chunkedEncodingEnabled(false)
                .build())
        .httpClientBuilder(
            UrlConnectionHttpClient.builder()
                .connectionTimeout(config.timeout())
                .socketTimeout(config.timeout())
                .proxyConfiguration(
                    ProxyConfiguration.builder().useEnvironmentVariablesValues(false).build()))
        .build();
  }

  private static InputStream openParts(List<ByteBuffer> parts) {
    return new SequenceInputStream(
        Collections.enumeration(
            parts.stream()
                .map(
                    part ->
                        new ByteArrayInputStream(
                            part.array(), part.arrayOffset() + part.position(), part.remaining()))
                .toList()));
  }

  private <T> void runRequest(
      Callable<T> request, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    Thread.startVirtualThread(
        () -> {
          try {
            T result = request.call();
            loop.execute(() -> onSuccess.accept(result));
          } catch (Exception e) {
            loop.execute(() -> onFailure.accept(convertFailure(e)));
          }
        });
  }

  private IOException convertFailure(Exception failure) {
    String message = "%s: %s".formatted(config, failure.getMessage());
    return failure instanceof NoSuchKeyException
            || (failure instanceof S3Exception error && error.statusCode() == RANGE_NOT_SATISFIABLE)
        ? new FileNotFoundException(message)
        : new IOException(message, failure);
  }
}
