package io.quorumlog.verify.soak;

import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Programs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures nodes from outside, through {@code /proc}, {@code jcmd} and their data directories. */
record ResourceSampler(Path outputDirectory) {
  private static final int HISTOGRAM_LINE_COUNT = 200;
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");
  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s+(\\d+)");
  private static final Pattern THREAD_COUNT = Pattern.compile("Threads:\\s+(\\d+)");

  /** Forces a full collection on {@code node}, and saves the largest classes of its heap. */
  Sample sampleNode(NodeEntry node, long elapsedSeconds) throws IOException, InterruptedException {
    String pid = Long.toString(node.pid());
    String histogram =
        Programs.runProgram(
            "",
            Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
            pid,
            "GC.class_histogram");
    Files.write(
        outputDirectory.resolve("node-%d-heap.txt".formatted(node.id())),
        Stream.concat(
                Stream.of("After %d s".formatted(elapsedSeconds)),
                histogram.lines().limit(HISTOGRAM_LINE_COUNT))
            .toList(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    String status = Files.readString(Path.of("/proc", pid, "status"));
    LongSummaryStatistics fileSizes = listFileSizes(new File(node.dataDir())).summaryStatistics();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", pid, "fd"))) {
      return new Sample(
          elapsedSeconds,
          node.id(),
          Map.of(
              Resource.LIVE_HEAP_BYTES, parseNumber(HISTOGRAM_TOTAL, histogram),
              Resource.RESIDENT_BYTES, parseNumber(RESIDENT_KIBIBYTES, status) * 1024,
              Resource.FILE_DESCRIPTORS, descriptors.count(),
              Resource.THREADS, parseNumber(THREAD_COUNT, status),
              Resource.DISK_BYTES, fileSizes.getSum(),
              Resource.FILES, fileSizes.getCount()));
    }
  }

  /** Unlike {@link Files#walk}, this tolerates files that are deleted meanwhile. */
  private static LongStream listFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? LongStream.of(file.length())
        : Arrays.stream(children).flatMapToLong(ResourceSampler::listFileSizes);
  }

  private static long parseNumber(Pattern pattern, String text) throws IOException {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.find()) {
      throw new IOException("expected a match of '%s' in: %s".formatted(pattern, text));
    }
    return Long.parseLong(matcher.group(1));
  }
}
