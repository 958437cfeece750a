package io.quorumlog.bench.report;

import io.quorumlog.bench.cluster.ProcessUsage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The processes of one role during one step. A core is one CPU-second per second. */
public record ResourceUsage(
    int processCount,
    double cores,
    double maxProcessCores,
    long meanResidentMib,
    long maxResidentMib,
    Map<String, Double> coresByThreadName) {
  public static ResourceUsage sumUsage(List<ProcessUsage> processes, double seconds) {
    Map<String, Double> coresByThreadName = new TreeMap<>();
    processes.forEach(
        process ->
            process
                .cpuSecondsByThreadName()
                .forEach(
                    (name, cpuSeconds) ->
                        coresByThreadName.merge(name, cpuSeconds / seconds, Double::sum)));
    coresByThreadName.values().removeIf(threadCores -> threadCores == 0);
    var cores =
        processes.stream()
            .mapToDouble(process -> process.cpuSeconds() / seconds)
            .summaryStatistics();
    var residentMib =
        processes.stream().mapToLong(process -> process.residentBytes() >> 20).summaryStatistics();
    return new ResourceUsage(
        processes.size(),
        cores.getSum(),
        Math.max(0, cores.getMax()),
        Math.round(residentMib.getAverage()),
        Math.max(0, residentMib.getMax()),
        coresByThreadName);
  }

  ResourceUsage mergeWith(ResourceUsage other) {
    Map<String, Double> threadCores = new TreeMap<>(coresByThreadName);
    other.coresByThreadName.forEach((name, value) -> threadCores.merge(name, value, Double::sum));
    int totalCount = processCount + other.processCount;
    return new ResourceUsage(
        totalCount,
        cores + other.cores,
        Math.max(maxProcessCores, other.maxProcessCores),
        (meanResidentMib * processCount + other.meanResidentMib * other.processCount)
            / Math.max(1, totalCount),
        Math.max(maxResidentMib, other.maxResidentMib),
        threadCores);
  }
}
