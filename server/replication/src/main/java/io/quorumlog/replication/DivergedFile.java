package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file with the records that a replica held and an uncleanly elected leader lacked. Layout: the
 * format version (int32), then record batches in Kafka's format, each with its own checksum.
 *
 * <p>The offsets and the last batch's leader epoch determine the records, so a file is only ever
 * replaced by a copy of the same ones. It leaves out batches that were damaged in the log.
 */
public record DivergedFile(
    PartitionId partitionId, long startOffset, long endOffset, int lastLeaderEpoch) {
  public static final String DIRECTORY = "diverged";
  public static final int FORMAT_VERSION = 1;

  private static final Pattern NAME_PATTERN =
      Pattern.compile(
          "(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})-(\\d{1,9})-(\\d{1,18})-(\\d{1,18})-(\\d{1,9})");

  /** Returns null if {@code name} is not a result of {@link #formatName}. */
  public static @Nullable DivergedFile parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? new DivergedFile(
            new PartitionId(UUID.fromString(matcher.group(1)), Integer.parseInt(matcher.group(2))),
            Long.parseLong(matcher.group(3)),
            Long.parseLong(matcher.group(4)),
            Integer.parseInt(matcher.group(5)))
        : null;
  }

  public String formatName() {
    return partitionId + "-" + startOffset + "-" + endOffset + "-" + lastLeaderEpoch;
  }
}
