package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.RequestBatches;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.Decommission;
import io.quorumlog.operations.StopCheck;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/** The size of a command's requests does not grow with the number of topics. */
class ManyTopicsOperationsTest {
  @Test
  void describesAllTopicsInBoundedRequests() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of("offsets.topic.num.partitions", "1"));
        Admin admin = Clients.createAdmin(cluster)) {
      List<NewTopic> topics =
          IntStream.rangeClosed(0, RequestBatches.MAX_ITEM_COUNT)
              .mapToObj(index -> new NewTopic("topic-" + index, 1, (short) 1))
              .toList();
      admin.createTopics(topics).all().get();
      List<Integer> itemCounts = new ArrayList<>();
      InvocationHandler countItems =
          (_, method, arguments) -> {
            if (Set.of("describeTopics", "describeConfigs").contains(method.getName())) {
              itemCounts.add(((Collection<?>) arguments[0]).size());
            }
            return method.invoke(admin, arguments);
          };
      var countingAdmin =
          (Admin)
              Proxy.newProxyInstance(
                  Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, countItems);

      assertThat(new StopCheck(countingAdmin, false).findUnsafeReasons(Set.of(1))).isNotEmpty();
      assertThatThrownBy(() -> new Decommission(countingAdmin, Set.of(1), 0.1, true).planMoves())
          .hasMessageContaining("cannot decommission");

      assertThat(itemCounts).allMatch(count -> count <= RequestBatches.MAX_ITEM_COUNT);
      assertThat(itemCounts.stream().mapToInt(Integer::intValue).sum())
          .isGreaterThanOrEqualTo(2 * topics.size());
    }
  }
}
