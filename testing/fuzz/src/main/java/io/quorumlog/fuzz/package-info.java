/**
 * Fuzz targets. Each turns a byte string into client requests, node-to-node frames or file damage,
 * and checks how the production classes respond.
 *
 * <p>Thread: the caller's, apart from the real runtime of {@code SocketTarget}.
 *
 * <p>Depends on: {@code simulation} and the node's modules. The targets also run without the Jazzer
 * agent.
 */
@NullMarked
package io.quorumlog.fuzz;

import org.jspecify.annotations.NullMarked;
