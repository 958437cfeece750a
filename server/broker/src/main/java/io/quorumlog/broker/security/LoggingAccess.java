package io.quorumlog.broker.security;

import io.quorumlog.protocol.Access;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the denials of {@code acls} whenever {@code throttle} permits it. */
record LoggingAccess(AclAccess acls, String principal, BooleanSupplier throttle) implements Access {
  private static final Logger LOG = LoggerFactory.getLogger(LoggingAccess.class);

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
    if (throttle.getAsBoolean()) {
      LOG.info(
          "Denied {} on {} '{}' to {} at {}",
          operation,
          resourceType,
          name,
          principal,
          acls.host());
    }
  }
}
