/**
 * Produce and InitProducerId: batch validation, ordered appends and acknowledgements.
 *
 * <p>Start at {@code ProduceHandler}. A request is a {@code PendingProduce} with one {@code
 * PartitionAppend} per batch. {@code DeferredBatches} holds those that cannot be appended on
 * arrival.
 *
 * <p>Thread: confined to the broker's main event loop, except that a worker validates copies of
 * large compressed batches.
 *
 * <p>Depends on: {@code broker.request} and its dependencies.
 */
@NullMarked
package io.quorumlog.broker.produce;

import org.jspecify.annotations.NullMarked;
