package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossSpreadMeterTest {
  private static final long COMMIT_NANOS = 1000;
  private static final long NOW_NANOS = 2000;

  /** A broker can apply an entry before the controller's own loop does. */
  @ParameterizedTest
  @CsvSource({"15, 80, 15, 80", "-40, -10, 0, 0"})
  void timesLastPeerAndLastBrokerOnceAllHaveApplied(
      long peerDelayNanos, long otherDelayNanos, long expectedPeersNanos, long expectedAllNanos) {
    var cluster = new ControlPlane(1, 1, 4);
    var partitionId = cluster.createPartition(1, 2);
    ClusterImage previous = cluster.getImage();
    cluster.getBroker(1).machine.crash();
    cluster.waitForState(1, State.FENCED, 1000);
    ClusterImage image = cluster.getImage();
    var meter = new LossSpreadMeter();
    meter.handleDelta(
        new MetadataDelta(previous, image, List.of(1), List.of(partitionId), List.of(), List.of()),
        COMMIT_NANOS);
    BrokerContact peer = createContact(image.getEndOffset(), peerDelayNanos);
    BrokerContact other = createContact(image.getEndOffset(), otherDelayNanos);

    assertThat(
            meter.completeMeasurement(
                Map.of(2, peer, 3, other, 4, createContact(previous.getEndOffset(), 0)), NOW_NANOS))
        .isNull();
    assertThat(meter.completeMeasurement(Map.of(2, peer, 3, other, 4, peer), NOW_NANOS))
        .isEqualTo(new LossSpreadMeter.Spread(expectedPeersNanos, expectedAllNanos));
    assertThat(meter.isMeasuring()).isFalse();
  }

  /** The broker's clock is far ahead of the controller's. */
  private static BrokerContact createContact(long appliedOffset, long applyDelayNanos) {
    long clockOffsetNanos = 1_000_000;
    long silenceNanos = 300;
    var timing =
        new LivenessMessage.Timing(
            clockOffsetNanos + NOW_NANOS - silenceNanos,
            clockOffsetNanos + COMMIT_NANOS + applyDelayNanos,
            0,
            0,
            0,
            0,
            0,
            0,
            0);
    var heartbeat =
        new LivenessMessage.Heartbeat(
            0,
            new UUID(0, 0),
            appliedOffset,
            0,
            false,
            false,
            false,
            false,
            timing,
            List.of(),
            /* maxHeapBytes= */ Long.MAX_VALUE);
    return new BrokerContact(heartbeat, silenceNanos, 0, true, 0);
  }
}
