package io.quorumlog.bench.fleet;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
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
 * Sends a broker's heartbeats, observer statuses and fetches, and discards the fetched metadata. It
 * has no client listener, so clients never learn of it. Confined to its loop.
 */
final class SimulatedBroker {
  /** The timing of a broker that registered long ago and has no delays. */
  private static final LivenessMessage.Timing TIMING =
      new LivenessMessage.Timing(
          1, 0, TimeUnit.MILLISECONDS.toNanos(100), TimeUnit.HOURS.toNanos(1), 0, 0, 0, 0, 0);

  /** A sender that falls further behind its schedule skips intervals, and reports a lower rate. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final SimulatedFleet fleet;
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
  private boolean isRegistered;

  SimulatedBroker(
      SimulatedFleet fleet, EventLoop loop, int brokerId, Map<Integer, Endpoint> endpoints) {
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
    private final ReconnectingLink requests;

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
      requests =
          new ReconnectingLink(
              loop, controllerId, endpoint, Service.CONTROLLER, this::handleResponse, () -> {});
    }

    void sendHeartbeat() {
      var heartbeat =
          new LivenessMessage.Heartbeat(
              brokerId,
              incarnationId,
              endOffset,
              /* walPosition= */ 0,
              /* requestsUnfencing= */ isRegistered,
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
      if (status.leaderId() != controllerId || !fleet.isRegistering()) {
        return;
      }
      // A broker connects to each new active controller at once.
      requests.openConnection();
      if (!isRegistered && clusterId != null) {
        requests.sendMessage(
            ControllerRequest.Envelope.CODEC,
            new ControllerRequest.Envelope(
                0,
                new ControllerRequest.Origin(status.leaderEpoch(), incarnationId, 0),
                new ControllerRequest.Register(
                    clusterId,
                    brokerId,
                    0,
                    incarnationId,
                    incarnationId,
                    Map.of(),
                    fleet.getEndpoint(),
                    "simulated",
                    0,
                    /* lastLeaderEpoch= */ -1,
                    List.of(),
                    false,
                    FeatureRange.createUpTo(FeatureLevels.LATEST))));
      }
    }

    private void handleResponse(ByteBuf frame) {
      isRegistered |=
          ControllerResponse.Envelope.CODEC.decodeFully(frame).response()
              instanceof ControllerResponse.Completed;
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
