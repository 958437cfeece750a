/**
 * A broker's side of the control plane: registration, heartbeats and requests to the active
 * controller, and the messages of both sides.
 *
 * <p>Thread: the public interfaces are confined to the broker's main event loop.
 *
 * <p>Depends on: {@code metadata}, {@code raft}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.controllerclient;

import org.jspecify.annotations.NullMarked;
