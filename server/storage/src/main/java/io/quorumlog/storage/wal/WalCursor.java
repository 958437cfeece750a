package io.quorumlog.storage.wal;

/**
 * A frame boundary in the WAL.
 *
 * @param generation identifies the file; no two uses of any files share one
 * @param position the total size of all earlier entries
 */
public record WalCursor(int generation, long fileOffset, long position) {}
