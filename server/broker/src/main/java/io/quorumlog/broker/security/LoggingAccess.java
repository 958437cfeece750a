package io.quorumlog.broker.security;

import io.quorumlog.protocol.Access;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/** Reports the denials of {@code acls} to {@code denials}. */
record LoggingAccess(AclAccess acls, String principal, DenialLog denials) implements Access {
  @Override
  public boolean isAllowed(AclOperation operation, ResourceType resourceType, String name) {
    return acls.isAllowed(operation, resourceType, name);
  }

  @Override
  public boolean isAllowedOnAnyTopic(AclOperation operation) {
    return acls.isAllowedOnAnyTopic(operation);
  }

  @Override
  public void handleDenial(AclOperation operation, ResourceType resourceType, String name) {
    denials.logDenial(principal, acls.host(), operation, resourceType, name);
  }
}
