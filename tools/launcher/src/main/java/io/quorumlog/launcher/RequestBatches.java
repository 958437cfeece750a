package io.quorumlog.launcher;

import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;

/** Splits admin requests, because a broker limits the fields of one request by its heap size. */
public final class RequestBatches {
  /** The most topics or partitions that a command names in one request. */
  public static final int MAX_ITEM_COUNT = 2000;

  private RequestBatches() {}

  public static <T> List<List<T>> splitItems(Collection<T> items) {
    return items.stream().gather(Gatherers.<T>windowFixed(MAX_ITEM_COUNT)).toList();
  }
}
