package io.quorumlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.LogSlice;
import java.util.List;

/** A view of one or more consecutive slices. */
record JoinedSlice(List<LogSlice> slices, int sizeBytes) implements LogSlice {
  /** Joins the first of {@code slices}, and as many more as fit into {@code maxBytes}. */
  static JoinedSlice joinPrefix(List<LogSlice> slices, int maxBytes) {
    int count = 1;
    int sizeBytes = slices.getFirst().getSizeBytes();
    while (count < slices.size() && slices.get(count).getSizeBytes() <= maxBytes - sizeBytes) {
      sizeBytes += slices.get(count++).getSizeBytes();
    }
    return new JoinedSlice(List.copyOf(slices.subList(0, count)), sizeBytes);
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public long getEndOffset() {
    return slices.getLast().getEndOffset();
  }

  @Override
  public int getEmptyBatchCount() {
    return slices.stream().mapToInt(LogSlice::getEmptyBatchCount).sum();
  }

  @Override
  public void writeTo(ByteBuf output) {
    slices.forEach(slice -> slice.writeTo(output));
  }

  @Override
  public int estimateSharedCacheBytes() {
    return slices.stream().mapToInt(LogSlice::estimateSharedCacheBytes).sum();
  }

  @Override
  public void shareWith(CompositeOutput output) {
    slices.forEach(slice -> slice.shareWith(output));
  }
}
