package io.quorumlog.broker.security;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Brings the local ACLs and credentials up to date before a request that changes the cluster's
 * metadata is authorized. The controller trusts the broker, so a lagging broker would otherwise let
 * a revoked user make a permanent change, such as granting the rights again.
 */
public record AuthorizationBarrier(ControllerSession session, Duration defaultTimeout) {
  /** Metadata is not listed, because it creates topics only from a current image. */
  static boolean changesMetadata(ApiMessage request) {
    return switch (ApiKeys.forId(request.apiKey())) {
      case CREATE_TOPICS,
          CREATE_PARTITIONS,
          DELETE_TOPICS,
          ALTER_CONFIGS,
          ELECT_LEADERS,
          UNREGISTER_BROKER,
          ALTER_PARTITION_REASSIGNMENTS,
          ADD_RAFT_VOTER,
          REMOVE_RAFT_VOTER,
          UPDATE_FEATURES,
          CREATE_ACLS,
          DELETE_ACLS,
          ALTER_USER_SCRAM_CREDENTIALS,
          ALTER_CLIENT_QUOTAS ->
          true;
      // Log levels are local, and can be changed without a controller.
      case INCREMENTAL_ALTER_CONFIGS ->
          ((IncrementalAlterConfigsRequestData) request)
              .resources().stream()
                  .anyMatch(
                      resource ->
                          resource.resourceType() != ConfigResource.Type.BROKER_LOGGER.id());
      default -> false;
    };
  }

  /** Reports whether the image has caught up within the timeout of {@code request}. */
  void waitForCurrentRights(ApiMessage request, Consumer<Boolean> callback) {
    int timeoutMillis = getTimeoutMillis(request);
    session.sendAdminRequest(
        AdminRequest.CODEC.encodeToBytes(new AdminRequest.Synchronize()),
        timeoutMillis > 0 ? TimeUnit.MILLISECONDS.toNanos(timeoutMillis) : defaultTimeout.toNanos(),
        response -> callback.accept(response != null));
  }

  /** Returns 0 for an API without a timeout. */
  private static int getTimeoutMillis(ApiMessage request) {
    return switch (request) {
      case CreateTopicsRequestData creation -> creation.timeoutMs();
      case CreatePartitionsRequestData growth -> growth.timeoutMs();
      case DeleteTopicsRequestData deletion -> deletion.timeoutMs();
      case ElectLeadersRequestData election -> election.timeoutMs();
      case AlterPartitionReassignmentsRequestData reassignment -> reassignment.timeoutMs();
      case AddRaftVoterRequestData addition -> addition.timeoutMs();
      case UpdateFeaturesRequestData update -> update.timeoutMs();
      default -> 0;
    };
  }
}
