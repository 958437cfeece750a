package io.quorumlog.storage.wal;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A frame that this process has written.
 *
 * @param parts sorted by position
 * @param headers spare the next checkpoint a read of the frame. Null if they are too large to keep.
 */
public record SyncedFrame(
    long position, WalCursor end, List<WalFrame> parts, @Nullable FrameHeaders headers) {}
