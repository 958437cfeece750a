/**
 * Other brokers and the live connection to each. A {@code Peer} stands for one broker, and {@code
 * PeerHealth} holds its state and timeouts. Its {@code PeerLink} has a {@code PushStream} for the
 * partitions that this broker leads and a {@code ReceiveStream} for those that it follows.
 * Partitions are known only through {@code SendSession}, {@code ReceiveSession} and {@code
 * PeerReplica}.
 */
@NullMarked
package io.quorumlog.replication.link;

import org.jspecify.annotations.NullMarked;
