package io.quorumlog.simulated;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A file as the page cache shows it and as the medium holds it. Sectors are copied on write, so the
 * two views and any snapshots share those that are equal. A null sector reads as zeros, which makes
 * preallocated files free.
 */
final class FileContents {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

  private byte[][] cachedSectors = new byte[0][];
  private byte[][] durableSectors = new byte[0][];

  /**
   * The sectors that await write-back. Only these are owned exclusively and may be changed in
   * place.
   */
  private final BitSet dirtySectors = new BitSet();

  /** The inverted bits of each byte that has not been overwritten since, by position. */
  private final TreeMap<Long, Integer> flippedBits = new TreeMap<>();

  /** The sectors whose reads fail until they are overwritten whole or truncated. */
  private final BitSet badSectors = new BitSet();

  /** The strerror text with which each operation on the file's name fails, if any. */
  @Nullable String lookupError;

  private long sizeBytes;
  private long durableSizeBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  void read(long position, ByteBuffer target) {
    while (target.hasRemaining()) {
      int offset = (int) (position % SECTOR_BYTES);
      int length = Math.min(target.remaining(), SECTOR_BYTES - offset);
      byte[] sector = cachedSectors[getSectorIndex(position)];
      target.put(sector == null ? ZERO_SECTOR : sector, offset, length);
      position += length;
    }
  }

  void write(long position, ByteBuffer source) {
    if (source.hasRemaining() && position + source.remaining() > sizeBytes) {
      setSize(position + source.remaining());
    }
    flippedBits.subMap(position, position + source.remaining()).clear();
    while (source.hasRemaining()) {
      int index = getSectorIndex(position);
      int offset = (int) (position % SECTOR_BYTES);
      int length = Math.min(source.remaining(), SECTOR_BYTES - offset);
      if (length == SECTOR_BYTES) {
        badSectors.clear(index);
      }
      boolean isHole = cachedSectors[index] == null && durableSectors[index] == null;
      if (isHole && startsWithZeros(source, length)) {
        source.position(source.position() + length);
      } else {
        source.get(makeSectorDirty(index), offset, length);
      }
      position += length;
    }
  }

  /** Keeps every cached byte beyond the size zero, so that a later extension reads as zeros. */
  void setSize(long newSizeBytes) {
    int sectorCount = getSectorIndex(newSizeBytes) + 1;
    if (sectorCount > cachedSectors.length) {
      int capacity = Math.max(sectorCount, 2 * cachedSectors.length);
      cachedSectors = Arrays.copyOf(cachedSectors, capacity);
      durableSectors = Arrays.copyOf(durableSectors, capacity);
    }
    if (newSizeBytes < sizeBytes) {
      zeroFrom(newSizeBytes);
      badSectors.clear(getSectorIndex(newSizeBytes + SECTOR_BYTES - 1), cachedSectors.length);
    }
    sizeBytes = newSizeBytes;
  }

  void sync() {
    for (int index = dirtySectors.nextSetBit(0);
        index >= 0;
        index = dirtySectors.nextSetBit(index + 1)) {
      durableSectors[index] = cachedSectors[index];
    }
    dirtySectors.clear();
    durableSizeBytes = sizeBytes;
  }

  /**
   * Writes back some dirty sectors and marks all of them clean, as Linux does when a sync fails.
   */
  void writeBackPartly(UnsyncedSurvival survival, RandomGenerator random) {
    int[] dirtyIndexes = dirtySectors.stream().toArray();
    survival.selectSurvivors(dirtyIndexes.length, random).stream()
        .map(rank -> dirtyIndexes[rank])
        .forEach(index -> durableSectors[index] = cachedSectors[index]);
    dirtySectors.clear();
  }

  void losePower(UnsyncedSurvival survival, RandomGenerator random) {
    writeBackPartly(survival, random);
    cachedSectors = durableSectors.clone();
    sizeBytes =
        switch (survival) {
          case NONE -> durableSizeBytes;
          case ALL -> sizeBytes;
          case PREFIX, RANDOM -> drawSurvivingSize(random);
        };
    zeroFrom(sizeBytes);
    sync();
  }

  /** Returns a durable copy of the cached contents. */
  FileContents copy() {
    FileContents copy = new FileContents();
    copy.cachedSectors = cachedSectors.clone();
    dirtySectors.stream()
        .forEach(index -> copy.cachedSectors[index] = copySector(cachedSectors[index]));
    copy.durableSectors = copy.cachedSectors.clone();
    copy.sizeBytes = sizeBytes;
    copy.durableSizeBytes = sizeBytes;
    return copy;
  }

  /** Returns the bytes that the medium holds. */
  byte[] readDurableBytes() {
    byte[] bytes = new byte[Math.toIntExact(durableSizeBytes)];
    for (int position = 0; position < bytes.length; position += SECTOR_BYTES) {
      byte[] sector = durableSectors[getSectorIndex(position)];
      if (sector != null) {
        System.arraycopy(
            sector, 0, bytes, position, Math.min(SECTOR_BYTES, bytes.length - position));
      }
    }
    return bytes;
  }

  byte[] readDurableBytesWithoutFlips() {
    byte[] bytes = readDurableBytes();
    flippedBits
        .headMap((long) bytes.length)
        .forEach((position, mask) -> bytes[position.intValue()] ^= mask.byteValue());
    return bytes;
  }

  /** Inverts one bit in both views, without making any other byte durable. */
  void flipBit(long position, int bitIndex) {
    flippedBits.merge(position, 1 << bitIndex, (left, right) -> left ^ right);
    int index = getSectorIndex(position);
    for (byte[][] sectors : List.of(cachedSectors, durableSectors)) {
      byte[] sector = copySector(sectors[index]);
      sector[(int) (position % SECTOR_BYTES)] ^= (byte) (1 << bitIndex);
      sectors[index] = sector;
    }
  }

  void markBadSector(long position) {
    badSectors.set(getSectorIndex(position));
  }

  void clearBadSectors() {
    badSectors.clear();
  }

  boolean hasBadSector(long position, int length) {
    int index = badSectors.nextSetBit(getSectorIndex(position));
    return index >= 0 && (long) index * SECTOR_BYTES < position + length;
  }

  /** Returns the position after the last byte that is not zero. */
  long getWrittenBytes() {
    for (int index = cachedSectors.length - 1; index >= 0; index--) {
      byte[] sector = cachedSectors[index];
      for (int offset = SECTOR_BYTES - 1; sector != null && offset >= 0; offset--) {
        if (sector[offset] != 0) {
          return (long) index * SECTOR_BYTES + offset + 1;
        }
      }
    }
    return 0;
  }

  private long drawSurvivingSize(RandomGenerator random) {
    return switch (random.nextInt(3)) {
      case 0 -> durableSizeBytes;
      case 1 -> sizeBytes;
      default ->
          sizeBytes > durableSizeBytes ? random.nextLong(durableSizeBytes, sizeBytes) : sizeBytes;
    };
  }

  private void zeroFrom(long position) {
    flippedBits.tailMap(position).clear();
    int firstIndex = getSectorIndex(position);
    for (int index = firstIndex; index < cachedSectors.length; index++) {
      if (cachedSectors[index] != null || durableSectors[index] != null) {
        Arrays.fill(
            makeSectorDirty(index),
            index == firstIndex ? (int) (position % SECTOR_BYTES) : 0,
            SECTOR_BYTES,
            (byte) 0);
      }
    }
  }

  private byte[] makeSectorDirty(int index) {
    byte[] sector = cachedSectors[index];
    if (sector == null || !dirtySectors.get(index)) {
      sector = copySector(sector);
      cachedSectors[index] = sector;
      dirtySectors.set(index);
    }
    return sector;
  }

  private static boolean startsWithZeros(ByteBuffer source, int length) {
    return source.slice(source.position(), length).equals(ByteBuffer.wrap(ZERO_SECTOR, 0, length));
  }

  private static byte[] copySector(byte @Nullable [] sector) {
    return (sector == null ? ZERO_SECTOR : sector).clone();
  }

  private static int getSectorIndex(long position) {
    return Math.toIntExact(position / SECTOR_BYTES);
  }
}
