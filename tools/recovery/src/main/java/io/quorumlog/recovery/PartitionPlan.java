package io.quorumlog.recovery;

import io.quorumlog.metadata.MetadataRecord;

/**
 * The leaderless state from which a partition starts after a metadata recovery.
 *
 * @param endsOtherHistories whether a log that is not elected may have records that the ELR lacks,
 *     or could win the election although it is no candidate. The recovery then counts as an unclean
 *     election, so that such a log is ignored and saves what it discards.
 * @param needsOperator whether the election needs an absent broker or {@code recover}
 */
record PartitionPlan(
    MetadataRecord.ChangeReplicas change, boolean endsOtherHistories, boolean needsOperator) {}
