package io.quorumlog.fuzz;

import java.io.IOException;

/** Code under test together with its properties. */
interface Target extends AutoCloseable {
  /** Throws if {@code input} violates a property. */
  void runInput(FuzzInput input) throws IOException;

  @Override
  default void close() {}

  static Target createTarget(String name) {
    return switch (name) {
      case "requests" -> new RequestTarget();
      case "authentication" -> new AuthenticationTarget();
      case "batches" -> new BatchTarget();
      case "peers" -> new PeerTarget();
      case "sockets" -> new SocketTarget();
      case "metadata" -> new MetadataTarget();
      case "offsets" -> new OffsetsLogTarget();
      case "store" -> new StoreTarget();
      case "disks" -> new DiskTarget();
      default -> throw new IllegalArgumentException("unknown target=" + name);
    };
  }
}
