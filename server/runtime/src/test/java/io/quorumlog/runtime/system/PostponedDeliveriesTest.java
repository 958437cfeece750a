package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.system.PostponedDeliveries.DeliveryCost;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PostponedDeliveriesTest {
  private final PostponedDeliveries deliveries = new PostponedDeliveries();
  private final List<String> delivered = new ArrayList<>();

  @Test
  void servesConnectionWithShortRequestsAheadOfNewAndExpensiveOnes() {
    var producer = new DeliveryCost();
    IntStream.range(0, 100).forEach(_ -> producer.recordDelivery(50_000));
    producer.recordDelivery(200_000_000);
    var newMember = new DeliveryCost();
    IntStream.range(0, 5).forEach(_ -> newMember.recordDelivery(50_000));
    var consumer = new DeliveryCost();
    consumer.recordDelivery(10_000_000);
    for (int index = 0; index < 100; index++) {
      deliveries.addDelivery(() -> delivered.add("other"), newMember);
      deliveries.addDelivery(() -> delivered.add("other"), consumer);
    }
    for (int index = 0; index < 100; index++) {
      deliveries.addDelivery(() -> delivered.add("short"), producer);
    }

    for (int iteration = 0; iteration < 4; iteration++) {
      deliveries.switchQueues();
      deliveries.removeDelivery().run();
    }

    assertThat(delivered).containsExactly("short", "other", "short", "other");
  }
}
