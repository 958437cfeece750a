package io.quorumlog.controller.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.controllerclient.message.StandbyReport;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.simulated.Simulator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** No time passes, so the link sends no periodic query. */
class StandbyLinkTest {
  private static final UUID INCARNATION_ID = new UUID(1, 1);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop =
      new Simulator(1).addMachine("active").startProcess().createEventLoop("heartbeat");
  private final PauseAwareClock clock = new PauseAwareClock(loop, SECOND_NANOS);
  private final StandbyLink link =
      new StandbyLink(
          loop.getNetwork(),
          clock,
          /* controllerId= */ 2,
          new Endpoint("standby", 9192),
          new LivenessTimeouts(SECOND_NANOS, SECOND_NANOS, SECOND_NANOS),
          _ -> {});

  @Test
  void keepsClosedConnectionDuringSuspicion() {
    reportDuringSuspicion(Status.DISCONNECTED);

    reportDuringSuspicion(Status.UNCONNECTED);

    assertThat(link.getObservation(INCARNATION_ID))
        .isEqualTo(new Observation(Status.DISCONNECTED, 0));
  }

  @Test
  void ignoresClosedConnectionOfEarlierSuspicion() {
    reportDuringSuspicion(Status.DISCONNECTED);
    link.sendQuery(Set.of(), SECOND_NANOS);

    reportDuringSuspicion(Status.UNCONNECTED);

    assertThat(link.getObservation(INCARNATION_ID))
        .isEqualTo(new Observation(Status.UNCONNECTED, 0));
  }

  private void reportDuringSuspicion(Status status) {
    link.sendQuery(Set.of(INCARNATION_ID), SECOND_NANOS);
    var report =
        new StandbyReport(
            clock.getNanos(), Map.of(INCARNATION_ID, new Observation(status, 0)), List.of(), 0);
    link.handleFrame(Unpooled.wrappedBuffer(StandbyReport.CODEC.encodeToBytes(report)));
  }
}
