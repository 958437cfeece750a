package io.quorumlog.runtime.system;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Direct buffers whose memory is reused through one stack per power of two. Netty's pooled
 * allocator frees a chunk as soon as it is empty and does not pool what exceeds a chunk, so each
 * large frame had its memory mapped, zeroed and faulted in again. Thread-safe.
 */
final class RecyclingAllocator extends AbstractByteBufAllocator {
  static final int MAX_BLOCK_BYTES = 16 << 20;
  static final int MAX_CACHED_BYTES = 64 << 20;

  /** A cache of this size is not swept, so a nearly idle loop has no timer for it. */
  static final int MAX_UNSWEPT_BYTES = 256 << 10;

  private static final int MIN_BLOCK_BYTES = 256;

  /** With the JDK's TLS engine, each sent record takes two heap buffers of up to this size. */
  private static final int TLS_ARRAY_BYTES = 33 << 10;

  private static final int MIN_TLS_RECORD_BYTES = 12 << 10;
  private static final int MAX_TLS_ARRAY_COUNT = 4;

  private final Consumer<Runnable> sweepScheduler;

  /** The free blocks by the logarithm of their size, least recently used first. */
  private final List<ArrayDeque<Block>> stacks =
      Stream.generate(() -> new ArrayDeque<Block>(0))
          .limit(getSizeClass(MAX_BLOCK_BYTES) + 1L)
          .toList();

  /** The free arrays of {@link #TLS_ARRAY_BYTES}. */
  private final ArrayDeque<byte[]> tlsArrays = new ArrayDeque<>(0);

  private final long maxCachedBytes;
  private int cachedBytes;
  private int sweepNumber;
  private boolean sweepScheduled;

  /**
   * @param budgetBytes the limit on free blocks, if it is below {@link #MAX_CACHED_BYTES}
   * @param sweepScheduler runs a task after the time for which an unused block is kept
   */
  RecyclingAllocator(long budgetBytes, Consumer<Runnable> sweepScheduler) {
    super(true);
    this.maxCachedBytes = Math.min(budgetBytes, MAX_CACHED_BYTES);
    this.sweepScheduler = sweepScheduler;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  public int calculateNewCapacity(int minNewCapacity, int maxCapacity) {
    return roundUpToBlock(super.calculateNewCapacity(minNewCapacity, maxCapacity), maxCapacity);
  }

  synchronized int getCachedBytes() {
    return cachedBytes;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return initialCapacity >= MIN_TLS_RECORD_BYTES
            && initialCapacity <= TLS_ARRAY_BYTES
            && maxCapacity >= TLS_ARRAY_BYTES
        ? new TlsRecordBuffer(this, maxCapacity)
        : new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
  }

  /** The capacity is that of the whole block, because memory limits count capacities. */
  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return toLeakAwareBuffer(
        PlatformDependent.hasUnsafe()
            ? new RecycledBuffer(this, roundUpToBlock(initialCapacity, maxCapacity), maxCapacity)
            : new UnpooledDirectByteBuf(this, initialCapacity, maxCapacity));
  }

  private static int getSizeClass(int sizeBytes) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(sizeBytes, MIN_BLOCK_BYTES) - 1);
  }

  private static int roundUpToBlock(int capacity, int maxCapacity) {
    return capacity > MAX_BLOCK_BYTES
        ? capacity
        : Math.min(1 << getSizeClass(capacity), maxCapacity);
  }

  private CleanableDirectBuffer allocateMemory(int sizeBytes) {
    if (sizeBytes > MAX_BLOCK_BYTES || sizeBytes != 1 << getSizeClass(sizeBytes)) {
      return PlatformDependent.allocateDirect(sizeBytes);
    }
    Block block = pollBlock(sizeBytes);
    return block != null ? block : new Block(PlatformDependent.allocateDirect(sizeBytes));
  }

  private synchronized @Nullable Block pollBlock(int sizeBytes) {
    Block block = stacks.get(getSizeClass(sizeBytes)).pollLast();
    cachedBytes -= block == null ? 0 : sizeBytes;
    return block;
  }

  /** Returns false if the cache is full. */
  private synchronized boolean offerBlock(Block block) {
    int sizeBytes = block.buffer().clear().capacity();
    if (cachedBytes + sizeBytes > maxCachedBytes) {
      return false;
    }
    block.releaseSweepNumber = sweepNumber;
    stacks.get(getSizeClass(sizeBytes)).addLast(block);
    cachedBytes += sizeBytes;
    scheduleSweepIfLarge();
    return true;
  }

  private synchronized byte @Nullable [] pollTlsArray() {
    return tlsArrays.pollLast();
  }

  private synchronized void offerTlsArray(byte[] array) {
    if (tlsArrays.size() < MAX_TLS_ARRAY_COUNT) {
      tlsArrays.addLast(array);
    }
  }

  private void scheduleSweepIfLarge() {
    if (!sweepScheduled && cachedBytes > MAX_UNSWEPT_BYTES) {
      sweepScheduled = true;
      sweepScheduler.accept(this::freeUnusedBlocks);
    }
  }

  /** Frees the blocks that have not been used since the previous sweep. */
  private synchronized void freeUnusedBlocks() {
    for (ArrayDeque<Block> stack : stacks) {
      while (!stack.isEmpty() && stack.getFirst().releaseSweepNumber != sweepNumber) {
        Block block = stack.removeFirst();
        cachedBytes -= block.buffer().capacity();
        block.memory.clean();
      }
    }
    sweepNumber++;
    sweepScheduled = false;
    scheduleSweepIfLarge();
  }

  /** Memory that returns to its stack when a buffer frees it. */
  private final class Block implements CleanableDirectBuffer {
    private final CleanableDirectBuffer memory;
    private int releaseSweepNumber;

    Block(CleanableDirectBuffer memory) {
      this.memory = memory;
    }

    @Override
    public ByteBuffer buffer() {
      return memory.buffer();
    }

    @Override
    public void clean() {
      if (!offerBlock(this)) {
        memory.clean();
      }
    }
  }

  private static final class TlsRecordBuffer extends UnpooledHeapByteBuf {
    TlsRecordBuffer(RecyclingAllocator allocator, int maxCapacity) {
      super(allocator, TLS_ARRAY_BYTES, maxCapacity);
    }

    @Override
    protected byte[] allocateArray(int sizeBytes) {
      byte[] array =
          sizeBytes == TLS_ARRAY_BYTES ? ((RecyclingAllocator) alloc()).pollTlsArray() : null;
      return array != null ? array : new byte[sizeBytes];
    }

    @Override
    protected void freeArray(byte[] array) {
      if (array.length == TLS_ARRAY_BYTES) {
        ((RecyclingAllocator) alloc()).offerTlsArray(array);
      }
    }
  }

  private static final class RecycledBuffer extends UnpooledUnsafeDirectByteBuf {
    private static final ByteBuffer NO_MEMORY = ByteBuffer.allocateDirect(0);

    RecycledBuffer(RecyclingAllocator allocator, int initialCapacity, int maxCapacity) {
      // The constructor that takes a capacity does not call allocateDirectBuffer.
      super(allocator, NO_MEMORY, maxCapacity);
      capacity(initialCapacity);
    }

    @Override
    protected CleanableDirectBuffer allocateDirectBuffer(int capacity) {
      return ((RecyclingAllocator) alloc()).allocateMemory(capacity);
    }
  }
}
