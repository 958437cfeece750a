/**
 * The runtime of a real process: threads, Netty sockets and files. Start at {@link
 * io.quorumlog.runtime.system.SystemRuntime}.
 *
 * <p>Owns: the data directory's lock, the listening sockets, and the handshake and framing of
 * node-to-node connections.
 *
 * <p>Threads: one per event loop, one per worker once it is used, one that accepts connections, and
 * short-lived ones that resolve names, run TLS handshakes or overlap disk writes. While an event
 * loop is nearly saturated, {@code NetworkThreads} starts further loops that only read and write
 * its sockets.
 *
 * <p>Depends on: {@code runtime}, {@code common} and Netty.
 */
@NullMarked
package io.quorumlog.runtime.system;

import org.jspecify.annotations.NullMarked;
