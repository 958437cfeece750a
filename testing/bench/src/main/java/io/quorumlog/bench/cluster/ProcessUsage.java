package io.quorumlog.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What Linux reports about one process.
 *
 * @param cpuSeconds user plus system time, including that of exited threads
 * @param cpuSecondsByThreadName the same for the live threads, whose names lose their digits
 */
public record ProcessUsage(
    double cpuSeconds, Map<String, Double> cpuSecondsByThreadName, long residentBytes) {
  private static final double TICKS_PER_SECOND = 100;
  private static final int USER_TIME_INDEX = 11;
  private static final int SYSTEM_TIME_INDEX = 12;

  /** Returns no usage for a process that has exited. */
  public static Optional<ProcessUsage> readUsage(long pid) {
    Path processDirectory = Path.of("/proc", Long.toString(pid));
    try (Stream<Path> threadDirectories = Files.list(processDirectory.resolve("task"))) {
      Map<String, Double> secondsByName = new TreeMap<>();
      for (Path threadDirectory : threadDirectories.toList()) {
        readThreadStat(threadDirectory)
            .ifPresent(
                stat -> secondsByName.merge(parseName(stat), parseCpuSeconds(stat), Double::sum));
      }
      long residentKibibytes = readCounter(processDirectory.resolve("status"), "VmRSS:");
      return Optional.of(
          new ProcessUsage(
              parseCpuSeconds(Files.readString(processDirectory.resolve("stat"))),
              secondsByName,
              residentKibibytes * 1024));
    } catch (IOException | UncheckedIOException e) {
      return Optional.empty();
    }
  }

  /** Returns how many bytes the process has caused to be written to block devices. */
  public static long readWrittenBytes(long pid) throws IOException {
    return readCounter(Path.of("/proc", Long.toString(pid), "io"), "write_bytes:");
  }

  /** Returns the CPU time since {@code earlier}, with this sample's memory. */
  public ProcessUsage subtractUsage(ProcessUsage earlier) {
    Map<String, Double> secondsByName = new TreeMap<>(cpuSecondsByThreadName);
    secondsByName.replaceAll(
        (name, seconds) ->
            Math.max(0, seconds - earlier.cpuSecondsByThreadName.getOrDefault(name, 0.0)));
    return new ProcessUsage(cpuSeconds - earlier.cpuSeconds, secondsByName, residentBytes);
  }

  private static long readCounter(Path file, String label) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static Optional<String> readThreadStat(Path threadDirectory) {
    try {
      return Optional.of(Files.readString(threadDirectory.resolve("stat")));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static String parseName(String stat) {
    return stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'))
        .replaceAll("[-#]?\\d+(?=-|$)|[-#]$", "");
  }

  private static double parseCpuSeconds(String stat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[SYSTEM_TIME_INDEX]))
        / TICKS_PER_SECOND;
  }
}
