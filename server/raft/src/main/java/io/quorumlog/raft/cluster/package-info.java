/**
 * What voters and observers share in reaching the quorum: the voter set, the quorum rule, a
 * connection to each voter and the agreement on the cluster id.
 *
 * <p>Thread: each object is confined to the event loop of its owner.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.raft.cluster;

import org.jspecify.annotations.NullMarked;
