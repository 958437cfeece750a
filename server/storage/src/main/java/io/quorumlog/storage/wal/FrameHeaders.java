package io.quorumlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.state.EntryReplay;
import io.quorumlog.storage.state.WalEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Collects the entry headers, batch headers and snapshot chunks of one frame from its bytes. Replay
 * needs nothing else, so a frame can be applied atomically without holding its records in memory.
 */
public final class FrameHeaders {
  private static final int INITIAL_CAPACITY_BYTES = 1024;

  private byte[] bytes;
  private ByteBuf view;
  private int sizeBytes;

  /** Where the headers of the current entry start and end in {@link #bytes}. */
  private int entryIndex;

  private int entryEndIndex = WalEntry.HEADER_BYTES;

  /** The record bytes that precede the next entry. */
  private int bytesToSkip;

  FrameHeaders() {
    this(INITIAL_CAPACITY_BYTES);
  }

  private FrameHeaders(int capacityBytes) {
    bytes = new byte[capacityBytes];
    view = Unpooled.wrappedBuffer(bytes);
  }

  /** Extracts the headers, which have {@code headerBytes} in total, from all bytes of a frame. */
  static FrameHeaders extractFrom(List<ByteBuffer> sources, int headerBytes) {
    var headers = new FrameHeaders(headerBytes);
    sources.forEach(source -> headers.addBytes(source, source.position(), source.remaining()));
    return headers;
  }

  void clear() {
    sizeBytes = 0;
    entryIndex = 0;
    entryEndIndex = WalEntry.HEADER_BYTES;
    bytesToSkip = 0;
  }

  /** Consumes the next {@code length} bytes of the frame. */
  void addBytes(ByteBuffer source, int sourceIndex, int length) {
    int endIndex = sourceIndex + length;
    for (int index = sourceIndex; index < endIndex; ) {
      if (bytesToSkip > 0) {
        int skippedBytes = Math.min(bytesToSkip, endIndex - index);
        bytesToSkip -= skippedBytes;
        index += skippedBytes;
        continue;
      }
      if (entryEndIndex > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(entryEndIndex, 2 * bytes.length));
        view = Unpooled.wrappedBuffer(bytes);
      }
      int copiedBytes = Math.min(entryEndIndex - sizeBytes, endIndex - index);
      source.get(index, bytes, sizeBytes, copiedBytes);
      sizeBytes += copiedBytes;
      index += copiedBytes;
      if (sizeBytes == entryEndIndex) {
        completeHeader();
      }
    }
  }

  /** Consumes an entry of which {@code source} has only the headers. */
  void addReference(ByteBuffer source, int sourceIndex) {
    addBytes(source, sourceIndex, BatchReference.HEADERS_BYTES);
    bytesToSkip = 0;
  }

  /** Applies the entries of the complete frame that starts at {@code framePosition}. */
  public void applyEntries(EntryReplay replay, long framePosition) {
    long position = framePosition;
    for (int index = 0; index < sizeBytes; ) {
      int payloadBytes = view.getInt(index + WalEntry.PAYLOAD_SIZE);
      replay.applyEntry(view, index, position);
      position += WalEntry.HEADER_BYTES + (long) payloadBytes;
      index += WalEntry.getReplayedBytes(view, index);
    }
  }

  private void completeHeader() {
    int payloadBytes = view.getInt(entryIndex + WalEntry.PAYLOAD_SIZE);
    entryEndIndex = entryIndex + WalEntry.getReplayedBytes(view, entryIndex);
    if (sizeBytes == entryEndIndex) {
      bytesToSkip = WalEntry.HEADER_BYTES + payloadBytes - (entryEndIndex - entryIndex);
      entryIndex = sizeBytes;
      entryEndIndex = sizeBytes + WalEntry.HEADER_BYTES;
    }
  }
}
