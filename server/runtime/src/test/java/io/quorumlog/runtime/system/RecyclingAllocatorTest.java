package io.quorumlog.runtime.system;

import static io.quorumlog.runtime.system.RecyclingAllocator.MAX_BLOCK_BYTES;
import static io.quorumlog.runtime.system.RecyclingAllocator.MAX_CACHED_BYTES;
import static io.quorumlog.runtime.system.RecyclingAllocator.MAX_UNSWEPT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecyclingAllocatorTest {
  private static final int MIB = 1 << 20;

  private final ArrayDeque<Runnable> sweeps = new ArrayDeque<>();
  private final RecyclingAllocator allocator = new RecyclingAllocator(Long.MAX_VALUE, sweeps::add);

  @Test
  void reusesMemoryOnlyAfterItsRelease() {
    ByteBuf first = allocator.directBuffer(3 * MIB);
    ByteBuf second = allocator.directBuffer(3 * MIB);
    long firstAddress = first.memoryAddress();
    assertThat(second.memoryAddress()).isNotEqualTo(firstAddress);

    first.release();
    assertThat(allocator.getCachedBytes()).isEqualTo(4 * MIB);
    ByteBuf third = allocator.directBuffer(4 * MIB);

    assertThat(third.memoryAddress()).isEqualTo(firstAddress);
    assertThat(allocator.getCachedBytes()).isZero();
    second.release();
    third.release();
  }

  @Test
  void keepsTheContentsOfAGrowingBufferAndRecyclesItsPreviousBlock() {
    ByteBuf buffer = allocator.directBuffer(1024).writeLong(42).writeZero(MIB);

    assertThat(buffer.getLong(0)).isEqualTo(42);
    assertThat(allocator.getCachedBytes()).isEqualTo(1024);
    buffer.release();
  }

  @Test
  void boundsTheCache() {
    allocator.directBuffer(MAX_BLOCK_BYTES + 1).release();
    assertThat(allocator.getCachedBytes()).isZero();

    Stream.generate(() -> allocator.directBuffer(MIB))
        .limit(MAX_CACHED_BYTES / MIB + 3)
        .toList()
        .forEach(ByteBuf::release);

    assertThat(allocator.getCachedBytes()).isEqualTo(MAX_CACHED_BYTES);
  }

  @Test
  void freesUnusedBlocksAndThenStopsSweeping() {
    allocator.directBuffer(MAX_UNSWEPT_BYTES).release();
    assertThat(sweeps).isEmpty();
    allocator.directBuffer(MIB).release();
    sweeps.remove().run();

    allocator.directBuffer(MAX_UNSWEPT_BYTES).release();
    sweeps.remove().run();

    assertThat(allocator.getCachedBytes()).isEqualTo(MAX_UNSWEPT_BYTES);
    assertThat(sweeps).isEmpty();
  }
}
