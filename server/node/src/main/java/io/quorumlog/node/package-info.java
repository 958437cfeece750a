/**
 * The process of a broker or controller: its entry point, start-up, shutdown and the reloading of
 * files.
 *
 * <p>Depends on: the other server modules. Its dependencies are the whole class path of a node.
 */
@NullMarked
package io.quorumlog.node;

import org.jspecify.annotations.NullMarked;
