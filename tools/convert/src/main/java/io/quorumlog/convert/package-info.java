/**
 * Rewrites the files of feature levels 1 to 4 in the layouts of level 5, the oldest that a node
 * reads. Each rewrite is atomic and yields the next version of its file, so an interrupted
 * conversion can be repeated. A record nested in another has no framing, so the layouts here share
 * their common parts as records.
 */
@NullMarked
package io.quorumlog.convert;

import org.jspecify.annotations.NullMarked;
