/** Reads a node's configuration, and reports on every key before the node uses a disk or a port. */
@NullMarked
package io.quorumlog.node.config;

import org.jspecify.annotations.NullMarked;
