/**
 * The Kafka APIs that describe the cluster and administer it. Reads are answered from the local
 * image after a bounded wait for current metadata; changes are forwarded to the active controller.
 *
 * <p>Start at {@code AdminApis}, which binds each API to its handler. Handlers forward through
 * {@code AdminForwarder}. {@code MetadataHandler} answers with a {@code TopicSelection} that {@code
 * MetadataEncoder} encodes.
 *
 * <p>Thread: confined to the broker's main event loop, except for one worker that encodes large
 * responses and queries the disk.
 *
 * <p>Depends on: {@code controllerclient}, {@code metadata}, {@code replication}, {@code raft},
 * {@code protocol}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.broker.admin;

import org.jspecify.annotations.NullMarked;
