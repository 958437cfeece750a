package io.quorumlog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class DenialLogTest {
  private final Simulator simulator = new Simulator(1);
  private final NodeRuntime runtime = simulator.addMachine("broker").startProcess();
  private final List<String> lines = new ArrayList<>();
  private final DenialLog log =
      new DenialLog(runtime, runtime.createEventLoop("broker"), line -> lines.add(line.toString()));

  @Test
  void logsRepeatedDenialOncePerWindowAndCountsTheRest() {
    for (int index = 0; index < 1000; index++) {
      denyWrite("alice", "orders");
    }
    simulator.runFor(Duration.ofNanos(DenialLog.WINDOW_NANOS).plusSeconds(1));
    denyWrite("alice", "orders");

    String expected =
        "action=authorize principal=User:alice host=client operation=WRITE resource_type=TOPIC resource=orders result=denied";
    assertThat(lines).containsExactly(expected, "action=suppress_denials count=999", expected);
  }

  @Test
  void logsOtherPrincipalDuringFloodOfDistinctDenials() {
    for (int index = 0; index < 1000; index++) {
      denyWrite("alice", "topic-" + index);
    }
    denyWrite("bob", "orders");

    assertThat(lines).hasSize(DenialLog.MAX_SOURCE_LINE_COUNT + 1);
    assertThat(lines.getLast()).contains("principal=User:bob");
  }

  @Test
  void boundsLinesOfManyHosts() {
    for (int index = 0; index < 1000; index++) {
      log.logFailedAuthentication("host-" + index, "PLAIN", "invalid user name or password");
    }

    assertThat(lines).hasSize(DenialLog.MAX_WINDOW_LINE_COUNT);
  }

  private void denyWrite(String userName, String topic) {
    log.logDenial("User:" + userName, "client", AclOperation.WRITE, ResourceType.TOPIC, topic);
  }
}
