package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class HeapAdmissionTest {
  private final AdminFixture admin = new AdminFixture(Map.of()).addBrokers("rack");

  @Test
  void confirmsRetriedCreationBesideRefusedOne() {
    admin.heaps.recordBroker(0, 1 << 20);
    TopicCreation retried = admin.describeTopic("retried", 1, 1);
    assertThat(createTopics(retried)).containsExactly(Errors.NONE);

    assertThat(createTopics(retried, admin.describeTopic("wide", 1000, 1)))
        .containsExactly(Errors.NONE, Errors.POLICY_VIOLATION);
    assertThat(admin.image.getTopic("wide")).isNull();
  }

  private List<Errors> createTopics(TopicCreation... topics) {
    return admin.sendForErrors(new CreateTopics(List.of(topics), /* validateOnly= */ false, ""));
  }
}
