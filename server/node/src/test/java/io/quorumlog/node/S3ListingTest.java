package io.quorumlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.quorumlog.common.config.Settings;
import io.quorumlog.node.s3.S3Credentials;
import io.quorumlog.node.s3.S3ObjectStore;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a complete listing is evidence that an object is absent. */
class S3ListingTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Maintenance</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void failsIncompleteListingWithStatus200(String body) throws Exception {
    assertThat(listNames(body)).isInstanceOf(IOException.class);
  }

  @Test
  void acceptsCompleteEmptyListing() throws Exception {
    assertThat(listNames("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"))
        .isEqualTo(new ObjectStore.Page(List.of(), null));
  }

  /** Returns the page or the failure that a server's response {@code body} leads to. */
  private static Object listNames(String body) throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, body.isEmpty() ? -1 : body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      var settings =
          new Settings(
              Map.of(
                  "remote.log.s3.endpoint", "http://127.0.0.1:" + server.getAddress().getPort(),
                  "remote.log.s3.bucket", "records",
                  "remote.log.s3.access.key.id", "id",
                  "remote.log.s3.secret.access.key", "secret"));
      var result = new CompletableFuture<Object>();
      S3ObjectStore.open(
              createInlineLoop(),
              Objects.requireNonNull(S3Credentials.parseSettings(settings, Map.of())))
          .listNames("owner/", true, null, result::complete, result::complete);
      return result.get(60, TimeUnit.SECONDS);
    } finally {
      server.stop(0);
    }
  }

  /** The store calls only {@link EventLoop#execute}. */
  private static EventLoop createInlineLoop() {
    return (EventLoop)
        Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, _, arguments) -> {
              ((Runnable) arguments[0]).run();
              return true;
            });
  }
}
