package io.quorumlog.common;

/**
 * Tells a partition which batches a commit marker includes. The marker alone does not, because a
 * resumed producer ends a transaction of {@code transaction.version=2} without a new epoch.
 *
 * @param producerEpoch that of the batches
 * @param isReused whether an earlier transaction has had {@code producerEpoch} too
 */
public record CommittedEpoch(short producerEpoch, boolean isReused) {}
