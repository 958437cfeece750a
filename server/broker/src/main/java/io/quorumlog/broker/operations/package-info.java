/**
 * The server side of {@code safe-to-stop}, {@code rolling-restart} and {@code upgrade}. Any broker
 * answers their queries from confirmed metadata and from probes of other brokers on the internal
 * port.
 *
 * <p>Thread: the broker's event loop. Workers visit the partitions and measure the disk.
 *
 * <p>Depends on: {@code protocol}, {@code metadata}, {@code controller-client}, {@code raft} and
 * the settings of {@code storage}.
 */
@NullMarked
package io.quorumlog.broker.operations;

import org.jspecify.annotations.NullMarked;
