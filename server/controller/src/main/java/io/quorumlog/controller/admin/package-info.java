/**
 * Topic creation, growth, configuration and deletion, reassignment requests and self-repair.
 *
 * <p>Start at {@code TopicAdministration}, which receives every request. The package {@code
 * placement} chooses the replicas.
 *
 * <p>Owns: no durable state. Decisions are records for the metadata log; the placement's counters
 * are a cache that is rebuilt from the image.
 *
 * <p>Thread: confined to the controller's event loop.
 *
 * <p>Depends on: {@code controller}, {@code controllerclient}, {@code metadata}, {@code raft},
 * {@code protocol} and {@code common}.
 */
@NullMarked
package io.quorumlog.controller.admin;

import org.jspecify.annotations.NullMarked;
