/**
 * {@code ReplicaManager} builds the other packages, and {@code ReplicaLifecycle} applies metadata
 * changes to the replicas.
 */
@NullMarked
package io.quorumlog.replication.manager;

import org.jspecify.annotations.NullMarked;
