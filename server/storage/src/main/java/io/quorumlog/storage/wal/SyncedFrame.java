package io.quorumlog.storage.wal;

import org.jspecify.annotations.Nullable;

/**
 * A frame that this process has written.
 *
 * @param headers spare the next checkpoint a read of the frame. Null if they are too large to keep.
 */
public record SyncedFrame(WalFrame frame, @Nullable FrameHeaders headers) {}
