package io.quorumlog.broker.security;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The rights that each API needs, which are Kafka's. A broker does not start with an API that this
 * table lacks. A right on the request as a whole is checked here, before the handler runs. A
 * handler checks the rights on the topics, groups and configurations that a request lists, because
 * the allowed ones are still served.
 */
public final class ApiAuthorization {
  /** Returns the error that refuses a whole request, or NONE. */
  private interface Rule {
    Errors checkRequest(ApiMessage request, Access access);
  }

  private static final Rule NEEDS_NO_RIGHT = (_, _) -> Errors.NONE;
  private static final Rule CHECKED_PER_RESOURCE = (_, _) -> Errors.NONE;

  private ApiAuthorization() {}

  private static Rule getRule(ApiKeys apiKey) {
    return switch (apiKey) {
      case SASL_HANDSHAKE, SASL_AUTHENTICATE, DESCRIBE_CLUSTER, LIST_TRANSACTIONS -> NEEDS_NO_RIGHT;
      case PRODUCE,
          FETCH,
          LIST_OFFSETS,
          OFFSET_FOR_LEADER_EPOCH,
          DELETE_RECORDS,
          DESCRIBE_PRODUCERS,
          METADATA,
          CREATE_TOPICS,
          CREATE_PARTITIONS,
          DELETE_TOPICS,
          DESCRIBE_CONFIGS,
          ALTER_CONFIGS,
          INCREMENTAL_ALTER_CONFIGS,
          FIND_COORDINATOR,
          OFFSET_FETCH,
          LIST_GROUPS,
          DESCRIBE_GROUPS,
          DESCRIBE_TRANSACTIONS,
          CONSUMER_GROUP_DESCRIBE,
          DELETE_GROUPS ->
          CHECKED_PER_RESOURCE;
      case INIT_PRODUCER_ID ->
          (request, access) ->
              checkProducer(((InitProducerIdRequestData) request).transactionalId(), access);
      case END_TXN ->
          (request, access) ->
              checkProducer(((EndTxnRequestData) request).transactionalId(), access);
      case ADD_OFFSETS_TO_TXN ->
          (request, access) ->
              checkTransactionalCommit(
                  ((AddOffsetsToTxnRequestData) request).transactionalId(),
                  ((AddOffsetsToTxnRequestData) request).groupId(),
                  access);
      // The handlers of these two also check each topic.
      case ADD_PARTITIONS_TO_TXN ->
          (request, access) ->
              checkProducer(
                  ((AddPartitionsToTxnRequestData) request).v3AndBelowTransactionalId(), access);
      case TXN_OFFSET_COMMIT ->
          (request, access) ->
              checkTransactionalCommit(
                  ((TxnOffsetCommitRequestData) request).transactionalId(),
                  ((TxnOffsetCommitRequestData) request).groupId(),
                  access);
      case JOIN_GROUP ->
          requireOnGroup(AclOperation.READ, request -> ((JoinGroupRequestData) request).groupId());
      case SYNC_GROUP ->
          requireOnGroup(AclOperation.READ, request -> ((SyncGroupRequestData) request).groupId());
      case HEARTBEAT ->
          requireOnGroup(AclOperation.READ, request -> ((HeartbeatRequestData) request).groupId());
      case LEAVE_GROUP ->
          requireOnGroup(AclOperation.READ, request -> ((LeaveGroupRequestData) request).groupId());
      // The handlers of these three also check each topic.
      case CONSUMER_GROUP_HEARTBEAT ->
          requireOnGroup(
              AclOperation.READ,
              request -> ((ConsumerGroupHeartbeatRequestData) request).groupId());
      case OFFSET_COMMIT ->
          requireOnGroup(
              AclOperation.READ, request -> ((OffsetCommitRequestData) request).groupId());
      case OFFSET_DELETE ->
          requireOnGroup(
              AclOperation.DELETE, request -> ((OffsetDeleteRequestData) request).groupId());
      case DESCRIBE_QUORUM,
          DESCRIBE_LOG_DIRS,
          LIST_PARTITION_REASSIGNMENTS,
          DESCRIBE_ACLS,
          DESCRIBE_USER_SCRAM_CREDENTIALS ->
          requireOnCluster(AclOperation.DESCRIBE);
      case ELECT_LEADERS,
          UNREGISTER_BROKER,
          ALTER_PARTITION_REASSIGNMENTS,
          ALTER_REPLICA_LOG_DIRS,
          ADD_RAFT_VOTER,
          REMOVE_RAFT_VOTER,
          UPDATE_FEATURES,
          CREATE_ACLS,
          DELETE_ACLS,
          ALTER_USER_SCRAM_CREDENTIALS ->
          requireOnCluster(AclOperation.ALTER);
      case DESCRIBE_CLIENT_QUOTAS, LIST_CONFIG_RESOURCES ->
          requireOnCluster(AclOperation.DESCRIBE_CONFIGS);
      case WRITE_TXN_MARKERS ->
          (_, access) ->
              access.hasClusterRight(AclOperation.CLUSTER_ACTION)
                      || access.isAllowedOnCluster(AclOperation.ALTER)
                  ? Errors.NONE
                  : Errors.CLUSTER_AUTHORIZATION_FAILED;
      case ALTER_CLIENT_QUOTAS -> requireOnCluster(AclOperation.ALTER_CONFIGS);
      default ->
          throw new InvariantViolationException(
              "apiKey=%s is served, but ApiAuthorization has no rule for it".formatted(apiKey));
    };
  }

  /** Returns {@code bindings} with their checks. */
  static List<ApiBinding<?>> guardBindings(
      List<ApiBinding<?>> bindings, NodeRuntime runtime, ResponseWorker worker) {
    List<ApiBinding<?>> guarded = new ArrayList<>();
    for (ApiBinding<?> binding : bindings) {
      Rule rule = getRule(binding.apiKey());
      guarded.add(
          !rule.equals(CHECKED_PER_RESOURCE)
              ? guardBinding(binding, rule, runtime, worker)
              : binding);
    }
    return guarded;
  }

  private static <T extends ApiMessage> ApiBinding<T> guardBinding(
      ApiBinding<T> binding, Rule rule, NodeRuntime runtime, ResponseWorker worker) {
    return binding.withHandler(
        (request, context) -> {
          Errors error = rule.checkRequest(request, context.getAccess());
          if (error == Errors.NONE) {
            binding.handler().accept(request, context);
          } else {
            runtime.countEvent("security.request_denied");
            short version = context.getApiVersion();
            worker.sendResponse(
                context, () -> ErrorResponses.createErrorResponse(request, version, error));
          }
        });
  }

  /** Returns {@code binding} behind {@code barrier}, for the requests that change metadata. */
  static <T extends ApiMessage> ApiBinding<T> applyBarrier(
      ApiBinding<T> binding,
      BooleanSupplier enforcesAcls,
      AuthorizationBarrier barrier,
      ResponseWorker worker) {
    return binding.withHandler(
        (request, context) -> {
          if (!enforcesAcls.getAsBoolean() || !AuthorizationBarrier.changesMetadata(request)) {
            binding.handler().accept(request, context);
            return;
          }
          short version = context.getApiVersion();
          barrier.waitForCurrentRights(
              request,
              context.failWaitAtDisconnect(
                  isCurrent -> {
                    if (!context.isConnected()) {
                      // The deletion of the client's credential may have closed it.
                      context.closeConnection("it was closed before the request was authorized");
                    } else if (isCurrent) {
                      binding.handler().accept(request, context);
                    } else {
                      worker.sendResponse(
                          context,
                          () ->
                              ErrorResponses.createErrorResponse(
                                  request, version, Errors.REQUEST_TIMED_OUT));
                    }
                  }));
        });
  }

  private static Rule requireOnCluster(AclOperation operation) {
    return (_, access) ->
        access.isAllowedOnCluster(operation) ? Errors.NONE : Errors.CLUSTER_AUTHORIZATION_FAILED;
  }

  private static Rule requireOnGroup(
      AclOperation operation, Function<ApiMessage, String> groupIdGetter) {
    return (request, access) ->
        access.isAllowedOnGroup(operation, groupIdGetter.apply(request))
            ? Errors.NONE
            : Errors.GROUP_AUTHORIZATION_FAILED;
  }

  private static Errors checkProducer(@Nullable String transactionalId, Access access) {
    if (transactionalId != null) {
      return access.isAllowedOnTransactionalId(AclOperation.WRITE, transactionalId)
          ? Errors.NONE
          : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    }
    return access.isAllowedOnAnyTopic(AclOperation.WRITE)
            || access.isAllowedOnCluster(AclOperation.IDEMPOTENT_WRITE)
        ? Errors.NONE
        : Errors.CLUSTER_AUTHORIZATION_FAILED;
  }

  private static Errors checkTransactionalCommit(
      String transactionalId, String groupId, Access access) {
    Errors error = checkProducer(transactionalId, access);
    return error != Errors.NONE || access.isAllowedOnGroup(AclOperation.READ, groupId)
        ? error
        : Errors.GROUP_AUTHORIZATION_FAILED;
  }
}
