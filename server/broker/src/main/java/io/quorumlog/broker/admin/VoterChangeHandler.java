package io.quorumlog.broker.admin;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.Timing;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.runtime.EventLoop;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AddRaftVoterResponseData;
import org.apache.kafka.common.message.RemoveRaftVoterRequestData;
import org.apache.kafka.common.message.RemoveRaftVoterResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers AddRaftVoter and RemoveRaftVoter (KIP-853), once the change is committed or refused. */
final class VoterChangeHandler {

  private final EventLoop loop;
  private final MetadataView view;
  private final ControllerSession session;
  private final long maxTimeoutNanos;

  VoterChangeHandler(
      EventLoop loop, Settings settings, MetadataView view, ControllerSession session) {
    this.loop = loop;
    this.view = view;
    this.session = session;
    this.maxTimeoutNanos = settings.get(AdminSettings.REQUEST_TIMEOUT).toNanos();
  }

  void handleAddition(AddRaftVoterRequestData request, RequestContext context) {
    BiConsumer<Errors, @Nullable String> responder =
        (error, message) ->
            context.sendResponse(
                new AddRaftVoterResponseData().setErrorCode(error.code()).setErrorMessage(message));
    Endpoint endpoint = findEndpoint(request);
    if (endpoint == null) {
      responder.accept(
          Errors.INVALID_REQUEST,
          "The new voter needs a listener named %s, with a host and a port."
              .formatted(NodeSettings.CONTROLLER_LISTENER));
      return;
    }
    // A response that arrives before the client's own timeout can give the reason.
    long timeoutNanos =
        request.timeoutMs() > 0
            ? TimeUnit.MILLISECONDS.toNanos(request.timeoutMs()) / 2
            : maxTimeoutNanos;
    startChange(
        request.clusterId(),
        version -> createChange(version, request.voterId(), endpoint, request.voterDirectoryId()),
        Math.min(timeoutNanos, maxTimeoutNanos),
        addAudit("add_controller", request.voterId(), context, responder));
  }

  void handleRemoval(RemoveRaftVoterRequestData request, RequestContext context) {
    startChange(
        request.clusterId(),
        version -> createChange(version, request.voterId(), null, request.voterDirectoryId()),
        maxTimeoutNanos,
        addAudit(
            "remove_controller",
            request.voterId(),
            context,
            (error, message) ->
                context.sendResponse(
                    new RemoveRaftVoterResponseData()
                        .setErrorCode(error.code())
                        .setErrorMessage(message))));
  }

  private static BiConsumer<Errors, @Nullable String> addAudit(
      String action,
      int voterId,
      RequestContext context,
      BiConsumer<Errors, @Nullable String> responder) {
    return (error, message) -> {
      if (AuditLine.mayHaveTakenEffect(error)) {
        new AuditLine(action, context).addField("controller", voterId).logResult(error);
      }
      responder.accept(error, message);
    };
  }

  private static @Nullable Endpoint findEndpoint(AddRaftVoterRequestData request) {
    AddRaftVoterRequestData.Listener listener =
        request.listeners().find(NodeSettings.CONTROLLER_LISTENER);
    return listener == null || listener.host().isEmpty() || listener.port() == 0
        ? null
        : new Endpoint(listener.host(), listener.port());
  }

  private VoterChange createChange(
      int baseVersion, int voterId, @Nullable Endpoint endpoint, Uuid directoryId) {
    return new VoterChange(
        Uuids.createRandomUuid(loop.getRandom()),
        baseVersion,
        voterId,
        endpoint,
        directoryId.equals(Uuid.ZERO_UUID) ? null : KafkaUuids.convertFromKafka(directoryId));
  }

  private void startChange(
      @Nullable String requestedClusterId,
      IntFunction<VoterChange> changeFactory,
      long timeoutNanos,
      BiConsumer<Errors, @Nullable String> responder) {
    UUID ownId = view.getClusterId();
    String clusterId = ownId == null ? null : KafkaUuids.convertToKafka(ownId).toString();
    if (requestedClusterId != null && !requestedClusterId.equals(clusterId)) {
      responder.accept(
          Errors.INCONSISTENT_CLUSTER_ID, "The id of this cluster is %s.".formatted(clusterId));
    } else {
      long deadlineNanos = loop.getNanos() + timeoutNanos;
      session.describeQuorum(
          timeoutNanos,
          status -> {
            if (status == null) {
              responder.accept(Errors.REQUEST_TIMED_OUT, "No active controller answered.");
            } else {
              sendAttempt(
                  changeFactory.apply(status.quorum().voterSetVersion()),
                  deadlineNanos,
                  "No active controller answered, and the change may still take effect.",
                  responder);
            }
          });
    }
  }

  private void sendAttempt(
      VoterChange change,
      long deadlineNanos,
      String timeoutMessage,
      BiConsumer<Errors, @Nullable String> responder) {
    session.changeVoters(
        change,
        Math.max(1, deadlineNanos - loop.getNanos()),
        result -> {
          if (result == null) {
            responder.accept(Errors.REQUEST_TIMED_OUT, timeoutMessage);
          } else if (result.outcome() == VoterChange.Outcome.RETRIABLE
              && loop.getNanos() + Timing.RETRY_BACKOFF_NANOS < deadlineNanos) {
            loop.schedule(
                Timing.RETRY_BACKOFF_NANOS,
                () -> sendAttempt(change, deadlineNanos, result.reason(), responder));
          } else {
            responder.accept(
                convertOutcome(result.outcome()),
                result.reason().isEmpty() ? null : result.reason());
          }
        });
  }

  private static Errors convertOutcome(VoterChange.Outcome outcome) {
    return switch (outcome) {
      case COMPLETED -> Errors.NONE;
      case RETRIABLE -> Errors.REQUEST_TIMED_OUT;
      case DUPLICATE_VOTER -> Errors.DUPLICATE_VOTER;
      case VOTER_NOT_FOUND -> Errors.VOTER_NOT_FOUND;
      case REFUSED -> Errors.INVALID_REQUEST;
    };
  }
}
