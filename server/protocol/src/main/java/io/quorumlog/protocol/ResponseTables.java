package io.quorumlog.protocol;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/**
 * Fills the arrays of a response that Kafka's classes keep in hash tables. The client chooses the
 * keys, and colliding ones make an ordinary insertion cubic (see {@link KeyCollisionGuard}).
 *
 * <p>Each element is inserted under a temporary key whose hash code is its index. The table can
 * then be iterated and encoded, but not searched.
 */
public final class ResponseTables {
  private ResponseTables() {}

  public static <E extends ImplicitLinkedHashCollection.Element> void fillByName(
      ImplicitLinkedHashCollection<E> table,
      List<E> elements,
      Function<E, String> getKey,
      BiConsumer<E, String> setKey) {
    fillTable(
        table,
        elements,
        getKey,
        setKey,
        index -> new String(new char[] {(char) (index / 31), (char) (index % 31)}));
  }

  public static <E extends ImplicitLinkedHashCollection.Element> void fillByIndex(
      ImplicitLinkedHashCollection<E> table,
      List<E> elements,
      Function<E, Integer> getKey,
      BiConsumer<E, Integer> setKey) {
    fillTable(table, elements, getKey, setKey, index -> index);
  }

  private static <E extends ImplicitLinkedHashCollection.Element, K> void fillTable(
      ImplicitLinkedHashCollection<E> table,
      List<E> elements,
      Function<E, K> getKey,
      BiConsumer<E, K> setKey,
      IntFunction<K> temporaryKeys) {
    // With one spare element the table never grows, which would hash the real keys.
    table.clear(elements.size() + 1);
    for (E element : elements) {
      K key = getKey.apply(element);
      setKey.accept(element, temporaryKeys.apply(table.size()));
      table.add(element);
      setKey.accept(element, key);
    }
  }
}
