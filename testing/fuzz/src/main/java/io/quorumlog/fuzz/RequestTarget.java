package io.quorumlog.fuzz;

import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Sends a sequence of requests, of every advertised API and version, to a new cluster. No node
 * halts, no handler throws, and the cluster then restarts from its disks and serves another client.
 */
final class RequestTarget implements Target {
  @Override
  public void runInput(FuzzInput input) throws IOException {
    SimulatedCluster cluster = Clusters.startCluster(1, 2);
    cluster.stopCheckingHistory();
    Simulator simulator = cluster.getSimulator();
    FieldValues values = new FieldValues();
    cluster.createTopic("b", 3, 1);
    int coordinatorId = cluster.getLeaderId(new TopicPartition(TopicImage.OFFSETS_TOPIC_NAME, 0));
    cluster.createPartition("a", List.of(coordinatorId, 3 - coordinatorId));
    cluster.getImage().getTopics().forEach(topic -> values.addTopicId(topic.getId()));
    List<RawClient> clients =
        Stream.of(coordinatorId, coordinatorId, coordinatorId, 3 - coordinatorId)
            .map(brokerId -> new RawClient(simulator, brokerId))
            .toList();
    var apis =
        List.copyOf(
            clients
                .getFirst()
                .exchangeRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                .apiKeys());

    while (input.hasBytes()) {
      RawClient client = input.readChoice(clients);
      sendRequest(input, values, client, input.readChoice(apis));
      simulator.runFor(Duration.ofMillis(input.readOneIn(32) ? 200 : input.readIndex(8)));
      if (!learnFromResponses(client, values) && input.readOneIn(2)) {
        client.closeConnection();
      }
    }
    simulator.runFor(Duration.ofMillis(200));
    listEverything(new RawClient(simulator, coordinatorId));
    Clusters.checkNoHandlerFailed(cluster);

    cluster.getNodes().forEach(node -> node.getMachine().losePower());
    cluster.getNodes().forEach(ClusterNode::start);
    simulator.runFor(Duration.ofMillis(500));
    cluster.waitUntilConverged();
    listEverything(new RawClient(simulator, coordinatorId));
    Clusters.checkNoHandlerFailed(cluster);
  }

  static void sendRequest(
      FuzzInput input, FieldValues values, RawClient client, ApiVersionsResponseData.ApiVersion api)
      throws IOException {
    ApiKeys apiKey = ApiKeys.forId(api.apiKey());
    int minVersion = Math.max(api.minVersion(), apiKey.oldestVersion());
    short version = (short) (minVersion + input.readIndex(api.maxVersion() - minVersion + 1));
    byte[] request = RequestGenerator.generateRequest(input, values, apiKey, version);
    client.sendBytes(apiKey, version, input.readOneIn(8) ? input.mutateBytes(request, 0) : request);
  }

  /** Returns whether there was a response. */
  static boolean learnFromResponses(RawClient client, FieldValues values) {
    boolean found = false;
    for (var response = client.pollResponse(); response != null; response = client.pollResponse()) {
      values.learnFromResponse(response);
      found = true;
    }
    return found;
  }

  /**
   * Whatever one client has stored must be encodable in the oldest response formats for another.
   */
  private static void listEverything(RawClient client) {
    client.exchangeRequest(
        new MetadataRequestData().setTopics(null), 1, MetadataResponseData.class);
    for (var group :
        client
            .exchangeRequest(new ListGroupsRequestData(), 0, ListGroupsResponseData.class)
            .groups()) {
      client.exchangeRequest(
          new DescribeGroupsRequestData().setGroups(List.of(group.groupId())),
          4,
          DescribeGroupsResponseData.class);
      client.exchangeRequest(
          new OffsetFetchRequestData().setGroupId(group.groupId()).setTopics(null),
          2,
          OffsetFetchResponseData.class);
    }
  }
}
