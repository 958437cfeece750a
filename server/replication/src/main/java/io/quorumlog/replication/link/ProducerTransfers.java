package io.quorumlog.replication.link;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.DiskReadBudget;
import java.util.function.Consumer;

/**
 * The flow control of one link's {@link ControlMessage.ProducerBatches}. A follower frees the
 * leader's window only while its checkpoints keep up with the producer state that it has gained.
 */
public final class ProducerTransfers {
  /** About the size of one partition's headers if it has many producers. */
  private static final int RESERVATION_BYTES = 256 * 1024;

  private static final int WINDOW_BYTES = 2 * RESERVATION_BYTES;

  /** The right to encode and send one message. It is used exactly once. */
  public final class Permit {
    private Permit() {}

    public void sendHeaders(long sessionId, byte[] headers) {
      window.resizeReservation(RESERVATION_BYTES, headers.length);
      unackedSentBytes += headers.length;
      link.sendControl(new ControlMessage.ProducerBatches(sessionId, headers));
    }

    public void release() {
      window.releaseBytes(RESERVATION_BYTES);
    }
  }

  private final ReplicationEnvironment environment;
  private final PeerLink link;
  private final DiskReadBudget window;
  private int unackedSentBytes;
  private int unackedReceivedBytes;

  ProducerTransfers(ReplicationEnvironment environment, PeerLink link) {
    this.environment = environment;
    this.link = link;
    this.window = new DiskReadBudget(environment.loop(), WINDOW_BYTES);
  }

  /** Runs {@code onGranted} in a later task, once the window has capacity. */
  public void requestPermit(Consumer<Permit> onGranted) {
    window.reserveBytes(RESERVATION_BYTES, () -> onGranted.accept(new Permit()));
  }

  void handleAck(ControlMessage.ProducerBatchesAck ack) {
    if (ack.sizeBytes() <= 0 || ack.sizeBytes() > unackedSentBytes) {
      throw new MalformedMessageException(
          "acknowledged sizeBytes=%d of producer batches is outside 1 to %d"
              .formatted(ack.sizeBytes(), unackedSentBytes));
    }
    unackedSentBytes -= ack.sizeBytes();
    window.releaseBytes(ack.sizeBytes());
  }

  /** Called after {@code batches} were restored, or skipped because their session has ended. */
  void recordReceipt(ControlMessage.ProducerBatches batches) {
    unackedReceivedBytes += batches.headers().length;
    sendAckIfAccepting();
  }

  void sendAckIfAccepting() {
    if (unackedReceivedBytes > 0 && environment.store().isAcceptingNewProducers()) {
      link.sendControl(new ControlMessage.ProducerBatchesAck(unackedReceivedBytes));
      unackedReceivedBytes = 0;
    }
  }
}
