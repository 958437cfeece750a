package io.quorumlog.bench.report;

import io.quorumlog.bench.load.LatencySeries;
import io.quorumlog.common.StartupException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Latency percentiles in milliseconds.
 *
 * @param histogram a compressed HdrHistogram of microseconds in Base64, which makes merging exact
 */
public record Latencies(
    long count, double p50, double p99, double p999, double max, String histogram) {
  public static Latencies fromHistogram(Histogram micros) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int sizeBytes = micros.encodeIntoCompressedByteBuffer(buffer);
    return new Latencies(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3,
        Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), sizeBytes)));
  }

  Latencies mergeWith(Latencies other) {
    Histogram sum = LatencySeries.createHistogram();
    try {
      for (String encoded : List.of(histogram, other.histogram)) {
        sum.add(
            Histogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0));
      }
    } catch (DataFormatException e) {
      throw new StartupException("a result has an invalid histogram: " + e.getMessage(), e);
    }
    return fromHistogram(sum);
  }
}
