/**
 * The requests about a log's offsets: ListOffsets, OffsetForLeaderEpoch and DeleteRecords, and
 * those about what holds back its stable offset: DescribeProducers and WriteTxnMarkers.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code broker.request} and its dependencies.
 */
@NullMarked
package io.quorumlog.broker.offsets;

import org.jspecify.annotations.NullMarked;
