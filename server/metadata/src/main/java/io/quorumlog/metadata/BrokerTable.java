package io.quorumlog.metadata;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The registrations of an image, in ascending order of their ids. Immutable. Every node copies it
 * for each entry that changes a broker, so it is two arrays and not a tree.
 */
final class BrokerTable extends AbstractList<BrokerRegistration> implements RandomAccess {
  static final BrokerTable EMPTY = new BrokerTable(new int[0], new BrokerRegistration[0]);

  private final int[] brokerIds;
  private final BrokerRegistration[] registrations;

  private BrokerTable(int[] brokerIds, BrokerRegistration[] registrations) {
    this.brokerIds = brokerIds;
    this.registrations = registrations;
  }

  @Nullable BrokerRegistration findBroker(int brokerId) {
    int index = Arrays.binarySearch(brokerIds, brokerId);
    return index < 0 ? null : registrations[index];
  }

  @Override
  public BrokerRegistration get(int index) {
    return registrations[index];
  }

  @Override
  public int size() {
    return registrations.length;
  }

  /** Builds the next version of a table, which it copies at the first change. */
  static final class Editor {
    private BrokerTable table;
    private boolean isCopied;

    Editor(BrokerTable previous) {
      table = previous;
    }

    @Nullable BrokerRegistration findBroker(int brokerId) {
      return table.findBroker(brokerId);
    }

    /** Adds {@code registration}, or replaces the one with its broker id. */
    void putBroker(BrokerRegistration registration) {
      int index = Arrays.binarySearch(table.brokerIds, registration.brokerId());
      if (index < 0) {
        index = -index - 1;
        moveTail(index, index + 1);
        table.brokerIds[index] = registration.brokerId();
      } else if (!isCopied) {
        table = new BrokerTable(table.brokerIds, table.registrations.clone());
        isCopied = true;
      }
      table.registrations[index] = registration;
    }

    /** {@code brokerId} must be registered. */
    void removeBroker(int brokerId) {
      int index = Arrays.binarySearch(table.brokerIds, brokerId);
      moveTail(index + 1, index);
    }

    /** Ends the use of this editor, whose arrays the result takes over. */
    BrokerTable buildTable() {
      return table;
    }

    /** Copies the table, with the entries from {@code fromIndex} on moved to {@code toIndex}. */
    private void moveTail(int fromIndex, int toIndex) {
      int tailCount = table.size() - fromIndex;
      int[] brokerIds = Arrays.copyOf(table.brokerIds, toIndex + tailCount);
      BrokerRegistration[] registrations = Arrays.copyOf(table.registrations, toIndex + tailCount);
      System.arraycopy(table.brokerIds, fromIndex, brokerIds, toIndex, tailCount);
      System.arraycopy(table.registrations, fromIndex, registrations, toIndex, tailCount);
      table = new BrokerTable(brokerIds, registrations);
      isCopied = true;
    }
  }
}
