package io.quorumlog.simulation.check;

import org.jspecify.annotations.Nullable;

/**
 * The value of a record whose key other records share. Its text form is the record's unique value
 * in the history.
 *
 * @param id unique to the record
 */
public record KeyedValue(String key, boolean isTombstone, String id) {
  /** Returns null if {@code value} is not the result of {@link #format}. */
  public static @Nullable KeyedValue parse(String value) {
    String[] fields = value.split("\\|", -1);
    return fields.length == 3
        ? new KeyedValue(fields[0], fields[1].equals("tombstone"), fields[2])
        : null;
  }

  public String format() {
    return key + (isTombstone ? "|tombstone|" : "|put|") + id;
  }
}
