package io.quorumlog.storage.engine;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads on several threads, which start when they are first needed. A read that has used up
 * its turn goes to the back of the queue, so a long one delays no other. Confined to the event
 * loop.
 */
final class ReaderPool {
  /** A read in steps of bounded cost, which may run on different threads. */
  interface Read<T> {
    /** Returns the result, or null if another step is needed. */
    @Nullable T runStep(FileReaders readers) throws IOException;
  }

  /** The first two share their turns, which alternate with those of the third. */
  enum Priority {
    /** Catch-up, repair and group state, which have few reads in flight. */
    INTERNAL,
    /** Timestamp searches, of which clients can start any number. */
    SEARCH,
    CONSUMER,
    /** Runs only while no other read waits. */
    READ_AHEAD;

    boolean isForConsumer() {
      return this == CONSUMER || this == READ_AHEAD;
    }
  }

  /** Work on the state of one thread. */
  interface ThreadTask {
    void run(FileReaders readers) throws IOException;
  }

  /** Small reads share a turn, because each costs less than the two wake-ups of its own turn. */
  private static final int MAX_READS_PER_TURN = 64;

  /** A search holds a whole batch on the heap, for which no budget has reserved memory. */
  static final int MAX_SEARCH_TURN_COUNT = 4;

  private static final int DEVICE_READS_PER_TURN = 32;
  private static final int BYTES_PER_TURN = 512 << 10;
  private static final int STEPS_PER_TURN = 1024;

  private record ReaderThread(Worker worker, FileReaders readers) {}

  /** Waits for the reads whose numbers are below {@code readNumber}. */
  private record Barrier(long readNumber, ThreadTask task, Runnable onComplete) {}

  private static final class PendingRead<T> {
    final long number;
    final Read<T> read;
    final Consumer<T> onSuccess;
    final Consumer<IOException> onFailure;

    Priority priority = Priority.INTERNAL;

    /** Set by the thread that finishes the read. */
    @Nullable Runnable completion;

    PendingRead(long number, Read<T> read, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
      this.number = number;
      this.read = read;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    void runStep(FileReaders readers) {
      try {
        T result = read.runStep(readers);
        if (result != null) {
          completion = () -> onSuccess.accept(result);
        }
      } catch (IOException e) {
        completion = () -> onFailure.accept(e);
      }
    }
  }

  private final EventLoop loop;
  private final int maxThreadCount;
  private final Supplier<FileReaders> readerFactory;
  private final List<ReaderThread> threads = new ArrayList<>();
  private final ArrayDeque<ReaderThread> idleThreads = new ArrayDeque<>();
  private final Map<Priority, SequencedSet<PendingRead<?>>> queues = new EnumMap<>(Priority.class);

  /** Queued and running reads, oldest first. */
  private final SequencedSet<PendingRead<?>> unfinishedReads = new LinkedHashSet<>();

  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private final ReadConcurrency concurrency;
  private int consumerTurnCount;
  private int searchTurnCount;
  private long nextReadNumber;
  private Priority lastInternalPriority = Priority.SEARCH;
  private Priority lastPriority = Priority.CONSUMER;
  private boolean isDispatchScheduled;

  ReaderPool(EventLoop loop, int maxThreadCount, Supplier<FileReaders> readerFactory) {
    this.loop = loop;
    this.maxThreadCount = maxThreadCount;
    this.readerFactory = readerFactory;
    this.concurrency = new ReadConcurrency(maxThreadCount);
  }

  /** Runs {@code read}, then one of the callbacks on the loop. Reads finish in any order. */
  <T> void submitRead(Read<T> read, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    var _ = submitRead(Priority.INTERNAL, read, onSuccess, onFailure);
  }

  /** Returns an action that raises a read-ahead to {@link Priority#CONSUMER}. */
  <T> Runnable submitRead(
      Priority priority, Read<T> read, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    var pending = new PendingRead<>(nextReadNumber++, read, onSuccess, onFailure);
    pending.priority = priority;
    unfinishedReads.add(pending);
    enqueueRead(pending);
    return () -> expediteRead(pending);
  }

  /**
   * Runs {@code task} on every thread once the reads submitted so far have finished, and then
   * {@code onComplete} in a later task.
   */
  void runAfterReads(ThreadTask task, Runnable onComplete) {
    barriers.add(new Barrier(nextReadNumber, task, onComplete));
    startPassedBarriers();
  }

  void recordSync(long durationNanos) {
    concurrency.recordSync(loop.getNanos(), durationNanos, consumerTurnCount > 0);
  }

  private void expediteRead(PendingRead<?> read) {
    if (read.priority == Priority.READ_AHEAD) {
      read.priority = Priority.CONSUMER;
      if (getQueue(Priority.READ_AHEAD).remove(read)) {
        enqueueRead(read);
      }
    }
  }

  private void enqueueRead(PendingRead<?> read) {
    getQueue(read.priority).addLast(read);
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      loop.execute(
          () -> {
            isDispatchScheduled = false;
            dispatchReads();
          });
    }
  }

  private SequencedSet<PendingRead<?>> getQueue(Priority priority) {
    return queues.computeIfAbsent(priority, _ -> new LinkedHashSet<>());
  }

  private void dispatchReads() {
    for (Priority priority = selectPriority(); priority != null; priority = selectPriority()) {
      lastPriority = priority;
      lastInternalPriority = priority.isForConsumer() ? lastInternalPriority : priority;
      SequencedSet<PendingRead<?>> queue = getQueue(priority);
      ReaderThread thread = idleThreads.isEmpty() ? startThread() : idleThreads.removeLast();
      int readCount = Math.min(MAX_READS_PER_TURN, Math.ceilDiv(queue.size(), maxThreadCount));
      List<PendingRead<?>> reads = new ArrayList<>(readCount);
      while (reads.size() < readCount) {
        reads.add(queue.removeFirst());
      }
      startTurn(thread, reads, priority);
    }
  }

  private void startTurn(ReaderThread thread, List<PendingRead<?>> reads, Priority priority) {
    consumerTurnCount += priority.isForConsumer() ? 1 : 0;
    searchTurnCount += priority == Priority.SEARCH ? 1 : 0;
    thread
        .worker()
        .computeResult(
            () -> runTurn(thread.readers(), reads),
            startedCount -> {
              searchTurnCount -= priority == Priority.SEARCH ? 1 : 0;
              if (priority.isForConsumer()) {
                consumerTurnCount--;
                concurrency.recordRead(loop.getNanos());
              }
              finishTurn(thread, reads, startedCount);
            });
  }

  /** Returns the queue that gets the next turn, or null if none can start now. */
  private @Nullable Priority selectPriority() {
    int busyCount = threads.size() - idleThreads.size();
    if (busyCount == maxThreadCount) {
      return null;
    }
    Priority internalPriority = selectInternalPriority();
    if (consumerTurnCount >= concurrency.getLimit(loop.getNanos())) {
      return internalPriority;
    }
    if (!getQueue(Priority.CONSUMER).isEmpty()
        && (internalPriority == null || !lastPriority.isForConsumer())) {
      return Priority.CONSUMER;
    }
    if (internalPriority != null) {
      return internalPriority;
    }
    return getQueue(Priority.READ_AHEAD).isEmpty() ? null : Priority.READ_AHEAD;
  }

  private @Nullable Priority selectInternalPriority() {
    boolean hasInternalReads = !getQueue(Priority.INTERNAL).isEmpty();
    if (searchTurnCount < MAX_SEARCH_TURN_COUNT
        && !getQueue(Priority.SEARCH).isEmpty()
        && (!hasInternalReads || lastInternalPriority == Priority.INTERNAL)) {
      return Priority.SEARCH;
    }
    return hasInternalReads ? Priority.INTERNAL : null;
  }

  private ReaderThread startThread() {
    threads.add(new ReaderThread(loop.createWorker("log-read"), readerFactory.get()));
    return threads.getLast();
  }

  /** Runs on a reader's thread, and returns how many of {@code reads} have had a step. */
  private static int runTurn(FileReaders readers, List<PendingRead<?>> reads) {
    long byteLimit = readers.getDeviceReadBytes() + BYTES_PER_TURN;
    long deviceReadLimit = readers.getDeviceReadCount() + DEVICE_READS_PER_TURN;
    int stepCount = 0;
    for (int index = 0; index < reads.size(); index++) {
      PendingRead<?> read = reads.get(index);
      readers.getSegmentReader().clearBuffer();
      while (read.completion == null) {
        read.runStep(readers);
        if (++stepCount == STEPS_PER_TURN || readers.getDeviceReadCount() >= deviceReadLimit) {
          return index + 1;
        }
      }
      if (readers.getDeviceReadBytes() >= byteLimit) {
        return index + 1;
      }
    }
    return reads.size();
  }

  private void finishTurn(ReaderThread thread, List<PendingRead<?>> reads, int startedCount) {
    idleThreads.addLast(thread);
    reads
        .subList(startedCount, reads.size())
        .reversed()
        .forEach(read -> getQueue(read.priority).addFirst(read));
    List<Runnable> completions = new ArrayList<>(startedCount);
    for (PendingRead<?> read : reads.subList(0, startedCount)) {
      if (read.completion == null) {
        getQueue(read.priority).addLast(read);
      } else {
        unfinishedReads.remove(read);
        completions.add(read.completion);
      }
    }
    dispatchReads();
    completions.forEach(Runnable::run);
    startPassedBarriers();
  }

  private void startPassedBarriers() {
    while (!barriers.isEmpty()
        && (unfinishedReads.isEmpty()
            || unfinishedReads.getFirst().number >= barriers.element().readNumber())) {
      Barrier barrier = barriers.remove();
      runOnThreads(barrier, 0);
    }
  }

  private void runOnThreads(Barrier barrier, int threadIndex) {
    if (threadIndex == threads.size()) {
      loop.execute(barrier.onComplete());
      return;
    }
    ReaderThread thread = threads.get(threadIndex);
    thread
        .worker()
        .submit(
            () -> {
              barrier.task().run(thread.readers());
              return true;
            },
            _ -> runOnThreads(barrier, threadIndex + 1),
            error -> {
              throw new UncheckedIOException(error);
            });
  }
}
