package io.quorumlog.runtime.system;

/** Chooses the thread that reads and writes a connection's socket. */
@FunctionalInterface
interface SocketPlacement {
  /** Called on the connection's own loop after each read, with the loop that has the socket now. */
  SystemEventLoop selectLoop(SystemEventLoop currentLoop);

  /** Like {@link #selectLoop}, for a socket whose writes are worth a hand-off at any load. */
  default SystemEventLoop selectBulkLoop(SystemEventLoop currentLoop) {
    return selectLoop(currentLoop);
  }

  /** Like {@link #selectBulkLoop}, for a link, which alone can keep a thread busy. */
  default SystemEventLoop selectLinkLoop(SystemEventLoop currentLoop) {
    return selectBulkLoop(currentLoop);
  }
}
