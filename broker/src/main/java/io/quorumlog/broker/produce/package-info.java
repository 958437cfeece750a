/**
 * Produce and InitProducerId: batch validation, ordered appends and acknowledgements.
 *
 * <p>Thread: confined to the broker's main event loop, except that a worker validates copies of
 * large compressed batches.
 *
 * <p>Depends on: {@code broker.request} and its dependencies.
 */
@NullMarked
package io.quorumlog.broker.produce;

import org.jspecify.annotations.NullMarked;
