package io.quorumlog.metadata;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map whose values contain their keys. An update copies one path of the trie and
 * shares the rest. Iteration follows (hash, key), so its order depends on the contents alone and
 * not on the history of updates.
 */
final class HashTrie<K extends Comparable<K>, V> extends AbstractCollection<V> {
  private static final int BITS_PER_LEVEL = 4;
  private static final int BRANCH_WIDTH = 1 << BITS_PER_LEVEL;
  private static final int LEAF_CAPACITY = 8;

  private sealed interface TrieNode<V> {}

  private record Branch<V>(List<TrieNode<V>> children) implements TrieNode<V> {}

  /** Sorted by (hash, key). Exceeds the capacity only if all of its hashes are equal. */
  private record Leaf<V>(List<V> values) implements TrieNode<V> {}

  private final Function<V, K> keyFunction;
  private final TrieNode<V> root;
  private final int size;

  HashTrie(Function<V, K> keyFunction) {
    this(keyFunction, new Leaf<>(List.of()), 0);
  }

  private HashTrie(Function<V, K> keyFunction, TrieNode<V> root, int size) {
    this.keyFunction = keyFunction;
    this.root = root;
    this.size = size;
  }

  @Nullable V get(K key) {
    int hash = hashKey(key);
    TrieNode<V> node = root;
    for (int depth = 0; node instanceof Branch<V> branch; depth++) {
      node = branch.children.get(getChildIndex(hash, depth));
    }
    List<V> values = ((Leaf<V>) node).values;
    for (int index = 0; index < values.size(); index++) {
      if (keyFunction.apply(values.get(index)).equals(key)) {
        return values.get(index);
      }
    }
    return null;
  }

  /** Returns a map in which {@code value} replaces any value with the same key. */
  HashTrie<K, V> withValue(V value) {
    K key = keyFunction.apply(value);
    return new HashTrie<>(
        keyFunction, updateNode(root, 0, key, value), get(key) == null ? size + 1 : size);
  }

  HashTrie<K, V> withoutKey(K key) {
    return get(key) == null
        ? this
        : new HashTrie<>(keyFunction, updateNode(root, 0, key, null), size - 1);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<V> iterator() {
    List<V> values = new ArrayList<>(size);
    collectValues(root, values);
    return Collections.unmodifiableList(values).iterator();
  }

  private void collectValues(TrieNode<V> node, List<V> output) {
    switch (node) {
      case Leaf<V> leaf -> output.addAll(leaf.values);
      case Branch<V> branch -> branch.children.forEach(child -> collectValues(child, output));
    }
  }

  private TrieNode<V> updateNode(TrieNode<V> node, int depth, K key, @Nullable V value) {
    if (node instanceof Branch<V> branch) {
      List<TrieNode<V>> children = new ArrayList<>(branch.children);
      int childIndex = getChildIndex(hashKey(key), depth);
      children.set(childIndex, updateNode(children.get(childIndex), depth + 1, key, value));
      return new Branch<>(children);
    }
    List<V> values = new ArrayList<>(((Leaf<V>) node).values);
    int index = 0;
    while (index < values.size() && isOrderedBefore(keyFunction.apply(values.get(index)), key)) {
      index++;
    }
    if (index < values.size() && keyFunction.apply(values.get(index)).equals(key)) {
      values.remove(index);
    }
    if (value != null) {
      values.add(index, value);
    }
    return createNode(values, depth);
  }

  private TrieNode<V> createNode(List<V> sortedValues, int depth) {
    if (sortedValues.size() <= LEAF_CAPACITY || depth * BITS_PER_LEVEL == Integer.SIZE) {
      return new Leaf<>(List.copyOf(sortedValues));
    }
    List<TrieNode<V>> children = new ArrayList<>(BRANCH_WIDTH);
    int endIndex = 0;
    while (children.size() < BRANCH_WIDTH) {
      int startIndex = endIndex;
      while (endIndex < sortedValues.size()
          && getChildIndex(hashKey(keyFunction.apply(sortedValues.get(endIndex))), depth)
              == children.size()) {
        endIndex++;
      }
      children.add(createNode(sortedValues.subList(startIndex, endIndex), depth + 1));
    }
    return new Branch<>(children);
  }

  private boolean isOrderedBefore(K first, K second) {
    int hashOrder = Integer.compareUnsigned(hashKey(first), hashKey(second));
    return hashOrder != 0 ? hashOrder < 0 : first.compareTo(second) < 0;
  }

  /**
   * Fibonacci hashing moves the entropy of similar names into the high bits, which are used first.
   */
  private static int hashKey(Object key) {
    return key.hashCode() * 0x9e3779b9;
  }

  private static int getChildIndex(int hash, int depth) {
    return (hash << (depth * BITS_PER_LEVEL)) >>> (Integer.SIZE - BITS_PER_LEVEL);
  }
}
