package io.quorumlog.bench.workload;

import io.quorumlog.common.StartupException;

/**
 * One process's part of a workload. It writes and reads its own topics, so it checks every record
 * and times it with one clock.
 *
 * @param number from 1 to {@code count}, or 0 for a process that only observes
 */
public record Shard(int number, int count) {
  public Shard {
    if (count < 1 || number < 0 || number > count) {
      throw new StartupException(
          "--shard I/N needs N >= 1 and 0 <= I <= N, got %d/%d".formatted(number, count));
    }
  }

  public static Shard parseShard(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new StartupException("--shard must have the form I/N, got " + text);
    }
    String[] parts = text.split("/", 2);
    return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** Returns this shard's part of {@code total}. The parts of all shards add up to it. */
  public int getPart(int total) {
    return number == 0 ? 0 : (total + count - number) / count;
  }
}
