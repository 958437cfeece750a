package io.quorumlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ExpiredIds.Tombstone;
import java.lang.reflect.Field;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiredIdsTest {
  private static final int CAPACITY = 512;

  private final ExpiredIds expiredIds = new ExpiredIds();
  private long visitCount;

  /** One record can expire any number of ids, in one task of the event loop. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void visitsAtMostOneTombstonePerExpiration(boolean wereOldReused, boolean wereNewReused)
      throws IllegalAccessException {
    installCountingMaps();
    for (int index = 0; index < CAPACITY; index++) {
      expiredIds.putTombstone(createTombstone(index, wereOldReused));
    }
    int expirationCount = 10_000;

    for (int index = 0; index < expirationCount; index++) {
      expiredIds.putTombstone(createTombstone(CAPACITY + index, wereNewReused));
    }

    assertThat(visitCount).isLessThanOrEqualTo(expirationCount);
    assertThat(expiredIds.listTombstones()).hasSize(CAPACITY);
  }

  /** An id may expire again as the other kind, and a checkpoint may be restored at any time. */
  @Test
  void displacesOldestTombstoneOfTheMoreNumerousKind() {
    var random = new SplittableRandom(1);
    List<Tombstone> expected = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      var restored = new ExpiredIds();
      expiredIds.listTombstones().forEach(restored::putTombstone);
      int reusedPercent = random.nextInt(101);
      for (int count = 0; count < 200; count++) {
        Tombstone added =
            createTombstone(random.nextInt(2 * CAPACITY), random.nextInt(100) < reusedPercent);
        expiredIds.putTombstone(added);
        restored.putTombstone(added);
        addToModel(expected, added);
      }

      assertThat(expiredIds.listTombstones()).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(restored.listTombstones()).isEqualTo(expiredIds.listTombstones());
      assertThat(expiredIds.isFull()).isEqualTo(expected.size() == CAPACITY);
    }
  }

  private static void addToModel(List<Tombstone> tombstones, Tombstone added) {
    tombstones.removeIf(other -> other.idHash().equals(added.idHash()));
    tombstones.add(added);
    if (tombstones.size() > CAPACITY) {
      boolean removesReused =
          tombstones.stream().filter(Tombstone::wasReused).count() > CAPACITY / 2;
      tombstones.remove(
          tombstones.stream()
              .filter(other -> other.wasReused() == removesReused)
              .findFirst()
              .orElseThrow());
    }
  }

  private static Tombstone createTombstone(int index, boolean wasReused) {
    return new Tombstone(
        new UUID(0, index), new ProducerIdentity(index, (short) 0), null, null, wasReused);
  }

  private void installCountingMaps() throws IllegalAccessException {
    int mapCount = 0;
    for (Field field : ExpiredIds.class.getDeclaredFields()) {
      if (Map.class.isAssignableFrom(field.getType())) {
        field.setAccessible(true);
        field.set(expiredIds, new CountingMap());
        mapCount++;
      }
    }
    assertThat(mapCount).isPositive();
  }

  /** Adds each element that an iteration of {@link #values} returns to {@link #visitCount}. */
  @SuppressWarnings("serial")
  private final class CountingMap extends LinkedHashMap<UUID, Tombstone> {
    @Override
    public Collection<Tombstone> values() {
      Collection<Tombstone> tombstones = super.values();
      return new AbstractCollection<>() {
        @Override
        public int size() {
          return tombstones.size();
        }

        @Override
        public Iterator<Tombstone> iterator() {
          return tombstones.stream().peek(_ -> visitCount++).iterator();
        }
      };
    }
  }
}
