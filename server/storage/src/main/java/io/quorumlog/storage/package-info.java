/**
 * The interfaces of a broker's record storage, starting at {@link io.quorumlog.storage.LogStore}.
 *
 * <p>The subpackages implement them, and each depends only on those before it: {@code file}, {@code
 * state}, {@code wal}, {@code segment}, {@code producer}, {@code cleaner} and {@code engine}. Other
 * modules use only {@code engine}, to open a store.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.storage;

import org.jspecify.annotations.NullMarked;
