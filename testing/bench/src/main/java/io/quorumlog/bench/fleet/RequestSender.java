package io.quorumlog.bench.fleet;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the heartbeats, observer statuses and fetches of a broker that never registers, and
 * discards the fetched metadata. Confined to its loop.
 */
final class RequestSender {
  /** The timing of a broker that registered long ago and has no delays. */
  private static final LivenessMessage.Timing TIMING =
      new LivenessMessage.Timing(
          1, 0, TimeUnit.MILLISECONDS.toNanos(100), TimeUnit.HOURS.toNanos(1), 0, 0, 0, 0, 0);

  /** A sender that falls further behind its schedule skips intervals, and reports a lower rate. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final RequestSenders fleet;
  private final EventLoop loop;
  private final int brokerId;
  private final UUID incarnationId = UUID.randomUUID();

  /** The preferred source of metadata comes first. */
  private final List<Controller> controllers = new ArrayList<>();

  private @Nullable UUID clusterId;
  private @Nullable Controller source;
  private long endOffset;
  private long nextIntervalNanos;
  private long intervalCount;

  RequestSender(
      RequestSenders fleet, EventLoop loop, int brokerId, Map<Integer, Endpoint> endpoints) {
    this.fleet = fleet;
    this.loop = loop;
    this.brokerId = brokerId;
    endpoints.forEach((id, endpoint) -> controllers.add(new Controller(id, endpoint)));
    Collections.rotate(controllers, brokerId);
  }

  void startIntervals(long intervalNanos) {
    nextIntervalNanos = loop.getNanos() + loop.getRandom().nextLong(intervalNanos);
    scheduleInterval(intervalNanos);
  }

  private void scheduleInterval(long intervalNanos) {
    loop.schedule(
        nextIntervalNanos - loop.getNanos(),
        () -> {
          long nowNanos = loop.getNanos();
          nextIntervalNanos = Math.max(nextIntervalNanos, nowNanos - MAX_BACKLOG_NANOS);
          for (; nextIntervalNanos <= nowNanos; nextIntervalNanos += intervalNanos) {
            controllers.forEach(Controller::sendHeartbeat);
            if (intervalCount++ % fleet.getHeartbeatsPerStatus() == 0) {
              controllers.forEach(Controller::sendObserverStatus);
            }
          }
          scheduleInterval(intervalNanos);
        });
  }

  /** The connections to one controller. */
  private final class Controller {
    private final int controllerId;
    private final ReconnectingLink heartbeats;
    private final ReconnectingLink fetches;

    Controller(int controllerId, Endpoint endpoint) {
      this.controllerId = controllerId;
      heartbeats =
          new ReconnectingLink(
              loop, controllerId, endpoint, Service.HEARTBEAT, this::handleStatus, () -> {});
      fetches =
          new ReconnectingLink(
              loop,
              controllerId,
              endpoint,
              Service.METADATA_FETCH,
              this::handleFetchMessage,
              this::abandonFetch);
    }

    void sendHeartbeat() {
      var heartbeat =
          new LivenessMessage.Heartbeat(
              brokerId,
              incarnationId,
              endOffset,
              /* walPosition= */ 0,
              /* requestsUnfencing= */ false,
              /* stalled= */ false,
              /* isMetadataWriteStalled= */ false,
              /* isDiskNearlyFull= */ false,
              TIMING,
              List.of(),
              /* maxHeapBytes= */ Long.MAX_VALUE);
      heartbeats.sendMessage(LivenessMessage.CODEC, heartbeat);
    }

    void sendObserverStatus() {
      fetches.sendMessage(
          FetchMessage.CODEC,
          new FetchMessage.ObserverStatus(
              brokerId, clusterId, LogPosition.EMPTY, /* voterSetVersion= */ 0));
    }

    private void handleStatus(ByteBuf frame) {
      ControllerStatus status = ControllerStatus.CODEC.decodeFully(frame);
      fleet.recordAppliedOffset(controllerId, status.commitOffset());
    }

    private void handleFetchMessage(ByteBuf frame) {
      switch (FetchMessage.CODEC.decodeFully(frame)) {
        case FetchMessage.SourceStatus status -> {
          fleet.recordAnsweredStatus();
          // The controller serves fetches only after a status that names its cluster.
          if (source == null && status.clusterId() != null) {
            clusterId = status.clusterId();
            source = this;
            sendObserverStatus();
            sendFetch(0);
          }
        }
        case FetchMessage.Entries response -> {
          endOffset = response.previous().endOffset() + response.entries().size();
          sendFetch(0);
        }
        case FetchMessage.Chunk(_, var chunk) -> {
          if (chunk.isLast()) {
            endOffset = chunk.position().endOffset();
          }
          sendFetch(chunk.isLast() ? 0 : chunk.getEndIndex());
        }
        default -> {}
      }
    }

    private void sendFetch(int snapshotByteCount) {
      fetches.sendMessage(
          FetchMessage.CODEC, new FetchMessage.Fetch(endOffset, snapshotByteCount, 0));
    }

    private void abandonFetch() {
      if (equals(source)) {
        source = null;
      }
    }
  }
}
