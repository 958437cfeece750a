package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replicas;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/**
 * Answers FindCoordinator from the metadata image, on any broker. A client asks the moment its
 * coordinator crashes, and backs off after each stale reply, so the reply waits for the fencing.
 */
public final class FindCoordinatorApi {
  private static final int FIRST_BATCHED_VERSION = 4;

  private final int brokerId;
  private final MetadataView metadata;
  private final MetadataBarrier metadataBarrier;
  private final Replicas replicas;
  private final BatchRunner batches;

  public FindCoordinatorApi(
      int brokerId,
      MetadataView metadata,
      MetadataBarrier metadataBarrier,
      Replicas replicas,
      BatchRunner batches) {
    this.brokerId = brokerId;
    this.batches = batches;
    this.metadata = metadata;
    this.metadataBarrier = metadataBarrier;
    this.replicas = replicas;
  }

  public void findCoordinator(FindCoordinatorRequestData request, RequestContext context) {
    context.allowPipelining();
    metadataBarrier.runWithCurrentMetadata(
        () -> context.runContained(() -> answerRequest(request, context)));
  }

  private void answerRequest(FindCoordinatorRequestData request, RequestContext context) {
    if (replicas.isIsolated() && metadata.getImage().getBrokers().size() > 1) {
      // Clients keep asking a broker that they are connected to, however stale its answers are.
      // Some also ask only their first bootstrap broker, so they need its answer.
      String reason = "this broker is isolated, so its view of the coordinators may be stale";
      if (context.getClientBehavior().rotatesBrokers() || !namesOtherBroker(request, context)) {
        context.closeConnection(reason);
        return;
      }
      if (!context.isFirstRequest()) {
        context.closeAfterResponse(reason);
      }
    }
    if (context.getApiVersion() >= FIRST_BATCHED_VERSION) {
      batches.<String, Coordinator>runBatch(
          context,
          request.coordinatorKeys(),
          (key, callback) -> {
            callback.accept(locateCoordinator(request.keyType(), key, context));
            return 1;
          },
          found -> new FindCoordinatorResponseData().setCoordinators(found));
      return;
    }
    Coordinator found = locateCoordinator(request.keyType(), request.key(), context);
    context.sendResponse(
        new FindCoordinatorResponseData()
            .setErrorCode(found.errorCode())
            .setErrorMessage(found.errorMessage())
            .setNodeId(found.nodeId())
            .setHost(found.host())
            .setPort(found.port()));
  }

  /** Returns whether {@code request} has one key, whose last known coordinator is elsewhere. */
  private boolean namesOtherBroker(FindCoordinatorRequestData request, RequestContext context) {
    List<String> keys =
        context.getApiVersion() >= FIRST_BATCHED_VERSION
            ? request.coordinatorKeys()
            : List.of(request.key());
    if (keys.size() != 1) {
      return false;
    }
    int coordinatorId = locateCoordinator(request.keyType(), keys.getFirst(), context).nodeId();
    return coordinatorId >= 0 && coordinatorId != brokerId;
  }

  private Coordinator locateCoordinator(byte keyType, String key, RequestContext context) {
    boolean isTransaction = keyType == CoordinatorType.TRANSACTION.id();
    if (!isTransaction && keyType != CoordinatorType.GROUP.id()) {
      return createError(key, Errors.INVALID_REQUEST, "unsupported coordinator keyType=" + keyType);
    }
    if (isTransaction
        && !context.getAccess().isAllowedOnTransactionalId(AclOperation.DESCRIBE, key)) {
      return createError(
          key,
          Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
          "no ACL allows describing this transactional id");
    }
    if (!isTransaction && !context.getAccess().isAllowedOnGroup(AclOperation.DESCRIBE, key)) {
      return createError(
          key, Errors.GROUP_AUTHORIZATION_FAILED, "no ACL allows describing this group");
    }
    String listenerName = context.getSession().getListenerName();
    ClusterImage image = metadata.getImage();
    TopicImage topic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (topic == null) {
      return createError(
          key, Errors.COORDINATOR_NOT_AVAILABLE, "the offsets topic does not exist yet");
    }
    int partitionIndex = GroupRouter.computePartitionIndex(key, topic.getPartitionCount());
    BrokerRegistration leader = image.getBroker(topic.getLeaderId(partitionIndex));
    if (leader == null || !leader.hasListener(listenerName)) {
      return createError(
          key,
          Errors.COORDINATOR_NOT_AVAILABLE,
          "offsets partition %d has no leader with listener %s"
              .formatted(partitionIndex, listenerName));
    }
    return new Coordinator()
        .setKey(key)
        .setErrorMessage(null)
        .setNodeId(leader.brokerId())
        .setHost(leader.getClientEndpoint(listenerName).host())
        .setPort(leader.getClientEndpoint(listenerName).port());
  }

  private static Coordinator createError(String key, Errors error, String message) {
    return new Coordinator()
        .setKey(key)
        .setErrorCode(error.code())
        .setErrorMessage(message)
        .setNodeId(-1)
        .setPort(-1);
  }
}
