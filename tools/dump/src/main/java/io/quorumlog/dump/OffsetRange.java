package io.quorumlog.dump;

import io.quorumlog.common.StartupException;
import picocli.CommandLine.Option;

/** Selects a part of a log. */
final class OffsetRange {
  @Option(
      names = "--from-offset",
      paramLabel = "OFFSET",
      description = "The first offset to print.")
  long fromOffset;

  @Option(names = "--to-offset", paramLabel = "OFFSET", description = "The last offset to print.")
  long toOffset = Long.MAX_VALUE;

  void validateOptions() {
    if (fromOffset < 0 || toOffset < fromOffset) {
      throw new StartupException(
          "--from-offset must be between 0 and --to-offset, got %d".formatted(fromOffset));
    }
  }

  boolean containsOffset(long offset) {
    return fromOffset <= offset && offset <= toOffset;
  }
}
