package io.quorumlog.protocol;

import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/**
 * What one client may do under one version of the ACLs. Immutable and thread-safe, so a decision
 * stays valid while {@link ClientSession#getAccess} returns the same object. A check allocates
 * nothing.
 */
public interface Access {
  /** The access of a super user, and of everyone if ACLs are not enforced. */
  Access UNRESTRICTED =
      new Access() {
        @Override
        public boolean isAllowed(AclOperation operation, ResourceType resourceType, String name) {
          return true;
        }

        @Override
        public boolean isAllowedOnAnyTopic(AclOperation operation) {
          return true;
        }
      };

  /** The value of a bit field of operations that the client did not ask for. */
  int OPERATIONS_OMITTED = Integer.MIN_VALUE;

  /** Reports no denial, so it suits filtering a list that the client has not named. */
  boolean isAllowed(AclOperation operation, ResourceType resourceType, String name);

  /** Called when the client is refused an operation that it has asked for. */
  default void handleDenial(AclOperation operation, ResourceType resourceType, String name) {}

  /** Returns whether there can be a topic on which {@code operation} is allowed (KIP-679). */
  boolean isAllowedOnAnyTopic(AclOperation operation);

  default boolean isAllowedOnTopic(AclOperation operation, String topicName) {
    return authorizeOperation(operation, ResourceType.TOPIC, topicName);
  }

  default boolean isAllowedOnGroup(AclOperation operation, String groupId) {
    return authorizeOperation(operation, ResourceType.GROUP, groupId);
  }

  default boolean isAllowedOnTransactionalId(AclOperation operation, String transactionalId) {
    return authorizeOperation(operation, ResourceType.TRANSACTIONAL_ID, transactionalId);
  }

  default boolean isAllowedOnCluster(AclOperation operation) {
    return authorizeOperation(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  /** Reports no denial, for a right whose absence refuses nothing by itself. */
  default boolean hasClusterRight(AclOperation operation) {
    return isAllowed(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  /** Returns whether a list may show the resource. */
  default boolean isVisible(ResourceType resourceType, String name) {
    return isAllowed(AclOperation.DESCRIBE, resourceType, name);
  }

  /** Throws the exception of TOPIC_AUTHORIZATION_FAILED unless the client may create the topic. */
  default void checkTopicCreation(String topicName) {
    if (!hasClusterRight(AclOperation.CREATE)) {
      checkTopic(AclOperation.CREATE, topicName);
    }
  }

  /** Throws the exception of TOPIC_AUTHORIZATION_FAILED unless {@code operation} is allowed. */
  default void checkTopic(AclOperation operation, String topicName) {
    if (!isAllowedOnTopic(operation, topicName)) {
      throw Errors.TOPIC_AUTHORIZATION_FAILED.exception();
    }
  }

  /**
   * Throws the exception that refuses {@code operation} on the configuration of a resource, unless
   * it is allowed.
   */
  default void checkConfigResource(AclOperation operation, byte resourceTypeId, String name) {
    if (resourceTypeId == ConfigResource.Type.TOPIC.id()) {
      checkTopic(operation, name);
    } else if (resourceTypeId == ConfigResource.Type.GROUP.id()) {
      if (!isAllowedOnGroup(operation, name)) {
        throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
      }
    } else if (!isAllowedOnCluster(operation)) {
      throw Errors.CLUSTER_AUTHORIZATION_FAILED.exception();
    }
  }

  /** Returns the bit field of allowed operations that responses carry (KIP-430). */
  default int computeAuthorizedOperations(ResourceType resourceType, String name) {
    int bits = 0;
    for (AclOperation operation : listOperations(resourceType)) {
      bits |= isAllowed(operation, resourceType, name) ? 1 << operation.code() : 0;
    }
    return bits;
  }

  default int computeClusterOperations() {
    return hasClusterRight(AclOperation.DESCRIBE)
        ? computeAuthorizedOperations(ResourceType.CLUSTER, Resource.CLUSTER_NAME)
        : 0;
  }

  private boolean authorizeOperation(
      AclOperation operation, ResourceType resourceType, String name) {
    boolean isAllowed = isAllowed(operation, resourceType, name);
    if (!isAllowed) {
      handleDenial(operation, resourceType, name);
    }
    return isAllowed;
  }

  private static List<AclOperation> listOperations(ResourceType resourceType) {
    return switch (resourceType) {
      case TOPIC ->
          List.of(
              AclOperation.READ,
              AclOperation.WRITE,
              AclOperation.CREATE,
              AclOperation.DELETE,
              AclOperation.ALTER,
              AclOperation.DESCRIBE,
              AclOperation.DESCRIBE_CONFIGS,
              AclOperation.ALTER_CONFIGS);
      case GROUP ->
          List.of(
              AclOperation.READ,
              AclOperation.DELETE,
              AclOperation.DESCRIBE,
              AclOperation.DESCRIBE_CONFIGS,
              AclOperation.ALTER_CONFIGS);
      case CLUSTER ->
          List.of(
              AclOperation.CREATE,
              AclOperation.ALTER,
              AclOperation.DESCRIBE,
              AclOperation.CLUSTER_ACTION,
              AclOperation.DESCRIBE_CONFIGS,
              AclOperation.ALTER_CONFIGS,
              AclOperation.IDEMPOTENT_WRITE);
      default -> List.of();
    };
  }
}
