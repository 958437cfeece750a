/**
 * Value types and small utilities that every module shares.
 *
 * <p>Thread: all types are immutable or thread-safe. Depends on no other module.
 */
@NullMarked
package io.quorumlog.common;

import org.jspecify.annotations.NullMarked;
