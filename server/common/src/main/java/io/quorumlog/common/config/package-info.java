/**
 * Typed node configuration. Each module declares its own {@code Setting} constants.
 *
 * <p>Thread: all types are immutable. Depends on: {@code common}.
 */
@NullMarked
package io.quorumlog.common.config;

import org.jspecify.annotations.NullMarked;
