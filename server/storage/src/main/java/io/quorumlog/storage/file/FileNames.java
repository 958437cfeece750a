package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of the files in the storage directory. */
public final class FileNames {
  public static final String DIRECTORY = "records";
  public static final String WAL_PREFIX = "wal-";
  public static final String TAIL_PREFIX = "tail-";
  public static final String SEGMENT_PREFIX = "segment-";
  public static final String PRODUCERS_PREFIX = "producers-";
  public static final String MANIFEST_PREFIX = "manifest-";
  public static final String SKIPPED_DATA_PREFIX = "skipped-";

  /** Segments that started as open ones are numbered from here, apart from all other files. */
  public static final int FIRST_OPEN_SEGMENT_NUMBER = 1 << 30;

  private static final Pattern NUMBERED_FILE_PATTERN =
      Pattern.compile(
          "(?:%s|%s|%s|%s)([0-9]{10})(?:-[ab])?"
              .formatted(SEGMENT_PREFIX, PRODUCERS_PREFIX, TAIL_PREFIX, MANIFEST_PREFIX));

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

  /**
   * Returns both copies of the manifest file that checkpoint {@code checkpointNumber} has created.
   */
  public static List<String> listManifestNames(int checkpointNumber) {
    String name = formatName(MANIFEST_PREFIX, checkpointNumber);
    return List.of(name + "-a", name + "-b");
  }

  public static String getSkippedDataFileName(int checkpointNumber) {
    return formatName(SKIPPED_DATA_PREFIX, checkpointNumber);
  }

  public static List<Integer> listSkippedDataNumbers(Disk disk) throws IOException {
    return listNumbers(disk, SKIPPED_DATA_PREFIX);
  }

  /** Returns whether {@code name} is that of a segment which is open, or has started so. */
  public static boolean isOpenSegmentName(String name) {
    return name.startsWith(SEGMENT_PREFIX)
        && name.compareTo(getSegmentFileName(FIRST_OPEN_SEGMENT_NUMBER)) >= 0;
  }

  /** Returns a number for an open segment that is above those in {@code names}. */
  public static int findFreeOpenSegmentNumber(Stream<String> names) {
    return names
        .map(name -> name.replaceFirst("^" + UnreadableFiles.PREFIX, ""))
        .filter(name -> isOpenSegmentName(name) && name.matches(SEGMENT_PREFIX + "[0-9]{10}"))
        .map(name -> Integer.parseInt(name.substring(SEGMENT_PREFIX.length())) + 1)
        .reduce(FIRST_OPEN_SEGMENT_NUMBER, Math::max);
  }

  /**
   * Returns the highest number of a producer, tail or manifest file, or of a segment that was never
   * open, or 0.
   */
  public static int findMaxFileNumber(Disk disk) throws IOException {
    return disk.listFiles().stream()
        .map(NUMBERED_FILE_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(matcher -> Integer.valueOf(matcher.group(1)))
        .filter(number -> number < FIRST_OPEN_SEGMENT_NUMBER)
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
