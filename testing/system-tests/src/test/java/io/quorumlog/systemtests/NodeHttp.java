package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Requests to the HTTP endpoints of a test cluster's nodes. */
public final class NodeHttp {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private NodeHttp() {}

  /** Returns the body of a response, after checking that its status is 200. */
  public static String fetchText(TemporaryCluster cluster, int nodeId, String path)
      throws Exception {
    HttpResponse<String> response = sendRequest(cluster, nodeId, path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }

  /** Returns the status of {@code /health/ready}, or 0 if the node does not listen. */
  static int fetchReadinessStatus(TemporaryCluster cluster, int nodeId)
      throws InterruptedException {
    try {
      return sendRequest(cluster, nodeId, "/health/ready").statusCode();
    } catch (IOException _) {
      return 0;
    }
  }

  private static HttpResponse<String> sendRequest(TemporaryCluster cluster, int nodeId, String path)
      throws IOException, InterruptedException {
    return HTTP.send(
        HttpRequest.newBuilder(URI.create(cluster.getDirectory().readHttpUrl(nodeId) + path))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
