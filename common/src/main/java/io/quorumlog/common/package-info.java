/**
 * Value types that every module shares.
 *
 * <p>Thread: all types are immutable. Depends on no other module.
 */
@NullMarked
package io.quorumlog.common;

import org.jspecify.annotations.NullMarked;
