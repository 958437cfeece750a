/**
 * Both ends of the protocol by which brokers fetch the committed log from any controller and act as
 * witnesses in its quorums.
 *
 * <p>Thread: {@code FetchServer} has its own loop on a controller, so that observers cannot delay
 * voters. {@code MetadataObserver} runs on the broker's application loop.
 *
 * <p>Depends on: {@code raft.message}, {@code raft.log}, {@code raft.cluster}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.raft.observer;

import org.jspecify.annotations.NullMarked;
