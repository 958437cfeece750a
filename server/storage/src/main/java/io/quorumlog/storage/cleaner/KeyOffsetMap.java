package io.quorumlog.storage.cleaner;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The latest offset of each key, by open addressing on 128 bits of the key's SHA-256 hash. A slot
 * takes 24 bytes whatever the key's size.
 */
final class KeyOffsetMap {
  private static final int SLOT_LENGTH = 3;
  private static final int OFFSET_PLUS_ONE = 2;

  private final MessageDigest digest;
  private long[] slots = new long[64 * SLOT_LENGTH];
  private int keyCount;

  KeyOffsetMap() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  void putOffset(ByteBuffer key, long offset) {
    if (4L * keyCount >= 3L * (slots.length / SLOT_LENGTH)) {
      doubleCapacity();
    }
    ByteBuffer hash = computeHash(key);
    int index = findSlot(hash.getLong(0), hash.getLong(Long.BYTES));
    keyCount += slots[index + OFFSET_PLUS_ONE] == 0 ? 1 : 0;
    slots[index] = hash.getLong(0);
    slots[index + 1] = hash.getLong(Long.BYTES);
    slots[index + OFFSET_PLUS_ONE] = offset + 1;
  }

  /** Returns -1 for an absent key. */
  long getOffset(ByteBuffer key) {
    ByteBuffer hash = computeHash(key);
    return slots[findSlot(hash.getLong(0), hash.getLong(Long.BYTES)) + OFFSET_PLUS_ONE] - 1;
  }

  private ByteBuffer computeHash(ByteBuffer key) {
    digest.update(key.duplicate());
    return ByteBuffer.wrap(digest.digest());
  }

  private int findSlot(long high, long low) {
    int index = Math.floorMod(high, slots.length / SLOT_LENGTH) * SLOT_LENGTH;
    while (slots[index + OFFSET_PLUS_ONE] != 0
        && (slots[index] != high || slots[index + 1] != low)) {
      index = (index + SLOT_LENGTH) % slots.length;
    }
    return index;
  }

  private void doubleCapacity() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    for (int index = 0; index < previous.length; index += SLOT_LENGTH) {
      if (previous[index + OFFSET_PLUS_ONE] != 0) {
        System.arraycopy(
            previous, index, slots, findSlot(previous[index], previous[index + 1]), SLOT_LENGTH);
      }
    }
  }
}
