/**
 * Chooses the brokers that can replace one voter in an election or a commit.
 *
 * <p>Thread: any. The choice is a pure function.
 *
 * <p>Depends on: {@code metadata}.
 */
@NullMarked
package io.quorumlog.controller.witness;

import org.jspecify.annotations.NullMarked;
