package io.quorumlog.monitoring.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpEndpointsTest {
  private static final byte[] LARGE_BODY = "x".repeat(16 << 20).getBytes(StandardCharsets.UTF_8);
  private static final String PROBE = "GET /health/live HTTP/1.1\r\nConnection: close\r\n\r\n";

  private final int port =
      URI.create(
              HttpEndpoints.startServer(
                  HttpAddress.parse("127.0.0.1:0"),
                  Map.of(
                      "/health/live",
                      _ -> Response.ofHealth(null),
                      "/large",
                      _ -> new Response(200, "text/plain", LARGE_BODY)),
                  HttpEndpoints.Security.OPEN))
          .getPort();
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** The other clients send nothing, half a request, or a request and then read nothing. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "GET /hea",
        "GET /health/live HTTP/1.1\r\n\r\n",
        "GET /large HTTP/1.1\r\n\r\n"
      })
  void answersProbeBesideAnyNumberOfOtherClients(String otherInput) throws IOException {
    for (int index = 0; index < 300; index++) {
      openConnection(otherInput);
    }

    assertThat(exchangeText(PROBE)).startsWith("HTTP/1.1 200").endsWith("ok\n");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String responses =
        exchangeText("HEAD /large HTTP/1.1\r\n\r\nGET /large HTTP/1.1\r\n\r\n" + PROBE);

    assertThat(responses.length()).isBetween(LARGE_BODY.length, LARGE_BODY.length + 2000);
    assertThat(responses.substring(LARGE_BODY.length)).contains("xHTTP/1.1 200").endsWith("ok\n");
  }

  @Test
  void answersClientThatHasShutDownItsOutput() throws IOException {
    Socket socket =
        openConnection("GET /health/live HTTP/1.1\n\n".repeat(6) + "GET /large HTTP/1.1\n\n");
    socket.shutdownOutput();

    String responses = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(responses.split("HTTP/1.1 200", -1).length - 1).isEqualTo(7);
    assertThat(responses.length()).isGreaterThan(LARGE_BODY.length);
  }

  @Test
  void refusesMalformedRequests() throws IOException {
    for (String request :
        List.of(
            "GET /health/live?%zz HTTP/1.0\r\n\r\n",
            "GET /health/live HTTP/1.1\r\n" + "a:b\r\n".repeat(101) + "\r\n", "not HTTP\r\n\r\n")) {
      assertThat(exchangeText(request)).startsWith("HTTP/1.1 400");
    }
  }

  private String exchangeText(String input) throws IOException {
    return new String(
        openConnection(input).getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private Socket openConnection(String input) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    // Below the 30 s after which the server closes the other connections.
    socket.setSoTimeout(20_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.getOutputStream().write(input.getBytes(StandardCharsets.UTF_8));
    return socket;
  }
}
