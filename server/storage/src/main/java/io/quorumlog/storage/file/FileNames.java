package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The names of the files in the storage directory. */
public final class FileNames {
  public static final String DIRECTORY = "records";
  public static final String WAL_PREFIX = "wal-";
  public static final String TAIL_PREFIX = "tail-";
  public static final String SEGMENT_PREFIX = "segment-";
  public static final String PRODUCERS_PREFIX = "producers-";
  public static final String SKIPPED_DATA_PREFIX = "skipped-";

  private FileNames() {}

  /** Returns the file that holds the frames of {@code generation}: see {@code WalFrame}. */
  public static String getFrameFileName(int generation) {
    return generation > 0
        ? formatName(WAL_PREFIX, generation)
        : formatName(TAIL_PREFIX, -generation);
  }

  /** A negative {@code fileNumber} names a file in the same layout that holds producer state. */
  public static String getSegmentFileName(int fileNumber) {
    return fileNumber < 0
        ? formatName(PRODUCERS_PREFIX, -fileNumber)
        : formatName(SEGMENT_PREFIX, fileNumber);
  }

  /** Returns the generations of the WAL files in {@code disk}, in ascending order. */
  public static List<Integer> listWalGenerations(Disk disk) throws IOException {
    return listNumbers(disk, WAL_PREFIX);
  }

  public static String getSkippedDataFileName(int checkpointNumber) {
    return formatName(SKIPPED_DATA_PREFIX, checkpointNumber);
  }

  public static List<Integer> listSkippedDataNumbers(Disk disk) throws IOException {
    return listNumbers(disk, SKIPPED_DATA_PREFIX);
  }

  /** Returns the highest number of a segment or a producer file in {@code disk}, or 0. */
  public static int findMaxFileNumber(Disk disk) throws IOException {
    return Stream.concat(
            listNumbers(disk, SEGMENT_PREFIX).stream(),
            listNumbers(disk, PRODUCERS_PREFIX).stream())
        .reduce(0, Math::max);
  }

  private static List<Integer> listNumbers(Disk disk, String prefix) throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(prefix) && name.matches(prefix + "[0-9]{10}"))
        .map(name -> Integer.valueOf(name.substring(prefix.length())))
        .toList();
  }

  private static String formatName(String prefix, int number) {
    String digits = Integer.toString(number);
    return prefix + "0".repeat(10 - digits.length()) + digits;
  }
}
