/** Pure functions from a history to a result for each promise. */
@NullMarked
package io.quorumlog.verify.check;

import org.jspecify.annotations.NullMarked;
