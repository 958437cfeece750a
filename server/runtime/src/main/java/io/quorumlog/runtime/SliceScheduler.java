package io.quorumlog.runtime;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Divides work that grows with a request, a group or the cluster into slices. A task's first slice
 * runs at once, so small tasks have no delay. The further slices of all tasks take turns, one per
 * iteration of the loop.
 *
 * <p>Work is counted in units of about one microsecond, such as one partition of a response, and
 * not in time, which keeps simulations deterministic.
 */
public final class SliceScheduler {
  public static final int UNITS_PER_SLICE = 1000;

  private final EventLoop loop;
  private final ArrayDeque<BooleanSupplier> tasks = new ArrayDeque<>();
  private boolean sliceScheduled;

  public SliceScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Calls {@code slice} until it returns true, which means that its task is complete. */
  public void runSlices(BooleanSupplier slice) {
    if (!slice.getAsBoolean()) {
      tasks.add(slice);
      scheduleSlice();
    }
  }

  /**
   * Passes each of {@code items} to {@code action}, and then runs {@code onComplete}.
   *
   * @param items must not change until then
   * @param action returns the units of work that it did
   */
  public <T> void processItems(
      Iterable<? extends T> items, ToIntFunction<T> action, Runnable onComplete) {
    runSlices(createSlices(items, action, onComplete));
  }

  /**
   * Like {@link #processItems}, but stops at the first slice that fails.
   *
   * @param runner runs a slice, and returns false if it has failed
   */
  public <T> void processItemsUntilFailure(
      Predicate<Runnable> runner,
      Iterable<? extends T> items,
      ToIntFunction<T> action,
      Runnable onComplete) {
    runSlicesUntilFailure(runner, createSlices(items, action, onComplete));
  }

  /** Like {@link #runSlices}, with a {@code runner} as in {@link #processItemsUntilFailure}. */
  public void runSlicesUntilFailure(Predicate<Runnable> runner, BooleanSupplier slice) {
    boolean[] isComplete = {false};
    runSlices(() -> !runner.test(() -> isComplete[0] = slice.getAsBoolean()) || isComplete[0]);
  }

  private static <T> BooleanSupplier createSlices(
      Iterable<? extends T> items, ToIntFunction<T> action, Runnable onComplete) {
    Iterator<? extends T> iterator = items.iterator();
    return () -> {
      for (long unitCount = 0; iterator.hasNext(); ) {
        if (unitCount >= UNITS_PER_SLICE) {
          return false;
        }
        unitCount += Math.max(1, action.applyAsInt(iterator.next()));
      }
      onComplete.run();
      return true;
    };
  }

  private void scheduleSlice() {
    if (!sliceScheduled && !tasks.isEmpty()) {
      sliceScheduled = true;
      loop.execute(this::runNextSlice);
    }
  }

  private void runNextSlice() {
    sliceScheduled = false;
    runSlices(tasks.remove());
    scheduleSlice();
  }
}
