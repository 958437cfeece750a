package io.quorumlog.simulated;

import java.util.BitSet;
import java.util.random.RandomGenerator;

/**
 * Which of a file's unsynced sectors, or of a directory's unsynced operations, survive a power
 * loss.
 */
public enum UnsyncedSurvival {
  NONE,
  ALL,
  /** The first ones, up to a random point. */
  PREFIX,
  /** Any subset. */
  RANDOM;

  /** Returns the indexes below {@code count} that survive. */
  BitSet selectSurvivors(int count, RandomGenerator random) {
    BitSet survivors = new BitSet();
    switch (this) {
      case NONE -> {}
      case ALL -> survivors.set(0, count);
      case PREFIX -> survivors.set(0, random.nextInt(count + 1));
      case RANDOM -> {
        for (int index = 0; index < count; index++) {
          survivors.set(index, random.nextBoolean());
        }
      }
    }
    return survivors;
  }
}
