/**
 * Rewrites segments: to free the space of deleted records, merge small files, compact logs and
 * repair damaged ranges. Start at {@link io.quorumlog.storage.cleaner.SegmentCleaner}.
 *
 * <p>Thread: the checkpoint worker, except for {@code CleanerScheduler} on the event loop.
 */
@NullMarked
package io.quorumlog.storage.cleaner;

import org.jspecify.annotations.NullMarked;
