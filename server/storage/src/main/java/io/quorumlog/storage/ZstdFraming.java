package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * Reads the frame headers of Zstandard data (RFC 8878). A decoder keeps as much of its output in
 * native memory as a frame's window declares.
 */
public final class ZstdFraming {
  /**
   * The window that the RFC recommends every decoder to support. Levels up to 19 stay within it.
   */
  public static final int STANDARD_WINDOW_BYTES = 8 << 20;

  private static final int FRAME_MAGIC = 0xFD2FB528;
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int SINGLE_SEGMENT_FLAG = 0x20;
  private static final int CHECKSUM_FLAG = 0x04;
  private static final int RUN_LENGTH_BLOCK_TYPE = 1;

  private ZstdFraming() {}

  /**
   * Returns whether no frame needs a window above {@code maxWindowBytes}. Invalid data gives false.
   */
  public static boolean fitsWindow(ByteBuffer data, long maxWindowBytes) {
    ByteBuf input = Unpooled.wrappedBuffer(data);
    try {
      while (input.isReadable()) {
        int magic = input.readIntLE();
        if ((magic & ~0xF) == SKIPPABLE_FRAME_MAGIC) {
          input.skipBytes(input.readIntLE());
        } else if (magic != FRAME_MAGIC
            || Long.compareUnsigned(skipFrame(input), maxWindowBytes) > 0) {
          return false;
        }
      }
      return true;
    } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
      return false;
    }
  }

  /** Skips a frame after its magic number, and returns its window size. */
  private static long skipFrame(ByteBuf input) {
    int descriptor = input.readUnsignedByte();
    boolean isSingleSegment = (descriptor & SINGLE_SEGMENT_FLAG) != 0;
    int windowDescriptor = isSingleSegment ? 0 : input.readUnsignedByte();
    input.skipBytes((1 << (descriptor & 3)) / 2); // The dictionary id has 0, 1, 2 or 4 bytes.
    long contentBytes =
        switch (descriptor >> 6) {
          case 0 -> isSingleSegment ? input.readUnsignedByte() : 0;
          case 1 -> input.readUnsignedShortLE() + 256;
          case 2 -> input.readUnsignedIntLE();
          default -> input.readLongLE();
        };
    int blockHeader;
    do {
      blockHeader = input.readUnsignedMediumLE();
      input.skipBytes(((blockHeader >> 1) & 3) == RUN_LENGTH_BLOCK_TYPE ? 1 : blockHeader >> 3);
    } while ((blockHeader & 1) == 0);
    input.skipBytes((descriptor & CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
    return isSingleSegment
        ? contentBytes
        : (8L + (windowDescriptor & 7)) << (7 + (windowDescriptor >> 3));
  }
}
