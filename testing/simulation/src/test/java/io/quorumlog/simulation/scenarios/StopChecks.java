package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.protocol.admin.OperationsQuery;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;

/** Sends the query of {@code safe-to-stop}. */
final class StopChecks {
  private StopChecks() {}

  static List<String> findUnsafeReasons(Scenario scenario, int queriedBrokerId, int stoppedNodeId) {
    var query =
        new OperationsQuery(OperationsQuery.Kind.STOP_CHECK, new TreeSet<>(List.of(stoppedNodeId)));
    var resource =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(OperationsQuery.RESOURCE_TYPE.id())
            .setResourceName(query.formatName());
    var request = new DescribeConfigsRequestData().setResources(List.of(resource));
    var result =
        scenario
            .<DescribeConfigsResponseData>callClient(
                callback ->
                    scenario
                        .cluster
                        .createClient(Duration.ofSeconds(10))
                        .sendRequest(
                            queriedBrokerId,
                            request,
                            4,
                            DescribeConfigsResponseData.class,
                            callback))
            .getResult()
            .results()
            .getFirst();
    assertThat(result.errorMessage()).isNull();
    return result.configs().stream()
        .map(DescribeConfigsResponseData.DescribeConfigsResourceResult::value)
        .toList();
  }
}
