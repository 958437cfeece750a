/** The record of a run: requests with their responses, faults, and the final state. */
@NullMarked
package io.quorumlog.verify.history;

import org.jspecify.annotations.NullMarked;
