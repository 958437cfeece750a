/**
 * The messages between brokers and controllers.
 *
 * <p>Thread: all types are immutable. Depends on: {@code controllerclient}, {@code raft}, {@code
 * runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.controllerclient.message;

import org.jspecify.annotations.NullMarked;
