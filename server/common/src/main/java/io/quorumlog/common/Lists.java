package io.quorumlog.common;

import java.util.Collection;
import java.util.stream.Collectors;

/** Keeps messages about thousands of partitions or brokers short. */
public final class Lists {
  private static final int MAX_ELEMENT_COUNT = 5;

  private Lists() {}

  public static String abbreviateList(Collection<?> elements) {
    String start =
        elements.stream()
            .limit(MAX_ELEMENT_COUNT)
            .map(Object::toString)
            .collect(Collectors.joining(", "));
    return elements.size() > MAX_ELEMENT_COUNT
        ? "[%s and %d more]".formatted(start, elements.size() - MAX_ELEMENT_COUNT)
        : "[" + start + "]";
  }
}
