package io.quorumlog.bench.report;

import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The samples of named measures, in the order in which each was first taken. */
public final class SampleTable {
  private final Map<String, List<Double>> samplesByMeasure = new LinkedHashMap<>();

  public void addSample(String measure, double value) {
    samplesByMeasure.computeIfAbsent(measure, _ -> new ArrayList<>()).add(value);
  }

  /** Prints each measure's median and maximum, and writes all samples to {@code file}. */
  public void publishSamples(Path file) throws IOException {
    System.out.printf("%-36s %12s %12s %8s%n", "measure", "median", "max", "samples");
    samplesByMeasure.forEach(
        (measure, samples) -> {
          List<Double> sorted = samples.stream().sorted().toList();
          System.out.printf(
              Locale.ROOT,
              "%-36s %12.3f %12.3f %8d%n",
              measure,
              sorted.get(sorted.size() / 2),
              sorted.getLast(),
              sorted.size());
        });
    JsonFiles.writeValue(file, samplesByMeasure);
  }
}
