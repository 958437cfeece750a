package io.quorumlog.node;

import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.common.Uuid;

/**
 * Kafka's {@code meta.properties}, from which {@code kafka-metadata-quorum.sh add-controller} takes
 * the directory id. No node reads it.
 */
final class MetaPropertiesFile {
  private MetaPropertiesFile() {}

  /** Writes version 0 of the format, which needs no cluster id. */
  static void writeFile(Disk disk, int nodeId) {
    UUID id =
        NodeIdentity.loadOrCreate(disk, NodeIdentity.Role.CONTROLLER, nodeId, new Random())
            .directoryId();
    Path file = Path.of(disk.getPath().toString(), "meta.properties");
    try {
      Files.writeString(
          file,
          "version=0\nbroker.id=%d\ndirectory.id=%s\n"
              .formatted(
                  nodeId, new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits())));
    } catch (IOException e) {
      throw new StartupException("cannot write %s: %s".formatted(file, e.getMessage()), e);
    }
  }
}
