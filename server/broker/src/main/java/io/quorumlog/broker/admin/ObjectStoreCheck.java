package io.quorumlog.broker.admin;

import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;

/** Refuses tiered topics on a broker without an object store. Controllers do not know the store. */
record ObjectStoreCheck(int brokerId, boolean hasObjectStore) {
  void checkChanges(List<ConfigChange> changes) {
    if (!hasObjectStore && changes.stream().anyMatch(ObjectStoreCheck::enablesRemoteStorage)) {
      throw Errors.INVALID_CONFIG.exception(
          "remote.storage.enable needs an object store, but broker %d has no remote.log.s3.endpoint."
              .formatted(brokerId));
    }
  }

  private static boolean enablesRemoteStorage(ConfigChange change) {
    return change.key().equals(TopicConfigCatalog.REMOTE_STORAGE_ENABLED.getName())
        && change.operationId() == OpType.SET.id()
        && change.value() != null
        && Boolean.parseBoolean(change.value().strip());
  }
}
