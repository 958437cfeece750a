package io.quorumlog.broker.security;

import io.quorumlog.metadata.PrincipalAcls;
import io.quorumlog.protocol.Access;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Kafka's rule for ACLs: an operation needs an ACL that allows or implies it, and none that denies
 * it.
 */
record AclAccess(PrincipalAcls ownAcls, PrincipalAcls wildcardAcls, String host) implements Access {
  private static final int IMPLYING_DESCRIBE =
      getBit(AclOperation.READ)
          | getBit(AclOperation.WRITE)
          | getBit(AclOperation.DELETE)
          | getBit(AclOperation.ALTER);

  @Override
  public boolean isAllowed(AclOperation operation, ResourceType resourceType, String name) {
    long bits =
        ownAcls.findOperationBits(resourceType.code(), name, host)
            | wildcardAcls.findOperationBits(resourceType.code(), name, host);
    int matching = getBit(operation) | getBit(AclOperation.ALL);
    int implying =
        switch (operation) {
          case DESCRIBE -> IMPLYING_DESCRIBE;
          case DESCRIBE_CONFIGS -> getBit(AclOperation.ALTER_CONFIGS);
          default -> 0;
        };
    return (bits >>> Integer.SIZE & matching) == 0 && (bits & (matching | implying)) != 0;
  }

  @Override
  public boolean isAllowedOnAnyTopic(AclOperation operation) {
    return Stream.concat(ownAcls.getAcls().stream(), wildcardAcls.getAcls().stream())
        .filter(acl -> acl.isAllow() && acl.resourceTypeCode() == ResourceType.TOPIC.code())
        // No literal ACL names a topic that ends in a space, so that name stands for all with the
        // prefix.
        .anyMatch(
            acl ->
                isAllowed(
                    operation,
                    ResourceType.TOPIC,
                    acl.isPrefixed() ? acl.resourceName() + " " : acl.resourceName()));
  }

  private static int getBit(AclOperation operation) {
    return 1 << operation.code();
  }
}
