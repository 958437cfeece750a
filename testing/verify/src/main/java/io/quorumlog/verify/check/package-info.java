/** Pure functions from a history to a verdict on each promise. */
@NullMarked
package io.quorumlog.verify.check;

import org.jspecify.annotations.NullMarked;
