/** The format, destination and levels of the log. */
@NullMarked
package io.quorumlog.node.logging;

import org.jspecify.annotations.NullMarked;
