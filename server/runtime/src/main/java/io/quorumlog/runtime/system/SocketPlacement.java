package io.quorumlog.runtime.system;

/** Chooses the thread that reads and writes a connection's socket. */
@FunctionalInterface
interface SocketPlacement {
  /** Called on the connection's own loop after each read, with the loop that has the socket now. */
  SystemEventLoop selectLoop(SystemEventLoop currentLoop);
}
