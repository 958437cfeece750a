package io.quorumlog.broker.security;

import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The token buckets of byte-rate quotas. A request is served first and charged afterwards, and its
 * connection is then throttled until the debt is paid (KIP-219).
 */
final class QuotaAccounts {
  /** A client chooses its id, so a default quota could otherwise create accounts without end. */
  private static final int MAX_ACCOUNT_COUNT = 100_000;

  private static final int HEAP_DIVISOR = 32;
  private static final int ACCOUNT_HEAP_BYTES = 256;

  private static final int MIN_SWEEP_ACCOUNT_COUNT = 1024;
  private static final double NANOS_PER_SECOND = 1e9;

  /** The most debt that new connections can cause, in seconds of quota. It is Kafka's window. */
  private static final double MAX_NEW_CONNECTION_DEBT_SECONDS = 11;

  /**
   * After this many throttles, a connection has shown that its client waits for them. One is too
   * few, because the socket of a client that has left can still hold its next request.
   */
  private static final int ESTABLISHED_THROTTLE_COUNT = 2;

  /** Counts the throttles of one connection, up to {@link #ESTABLISHED_THROTTLE_COUNT}. */
  static final class ThrottleCounter {
    private int count;
  }

  /** The balance of the clients that share a quota. It holds at most one second's bytes. */
  final class Account {
    private long bytesPerSecond;
    private double balanceBytes;
    private long refillNanos = loop.getNanos();

    private Account(long bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
      balanceBytes = (double) bytesPerSecond;
    }

    /**
     * Returns the throttle time in milliseconds, which pays for the debt and {@code sizeBytes}.
     *
     * <p>A throttle does not slow a client that reconnects, so its debt would grow without bound.
     * What a new connection owes beyond {@link #MAX_NEW_CONNECTION_DEBT_SECONDS} therefore
     * lengthens only its own throttle.
     */
    int chargeBytes(int sizeBytes, ThrottleCounter throttles) {
      refillBalance();
      double minBalanceBytes =
          Math.min(balanceBytes, -MAX_NEW_CONNECTION_DEBT_SECONDS * (double) bytesPerSecond);
      balanceBytes -= sizeBytes;
      if (balanceBytes >= 0) {
        return 0;
      }
      runtime.countEvent("security.client_throttled");
      int throttleMillis = (int) Math.ceil(-balanceBytes * 1000 / (double) bytesPerSecond);
      if (throttles.count < ESTABLISHED_THROTTLE_COUNT) {
        throttles.count++;
        balanceBytes = Math.max(balanceBytes, minBalanceBytes);
      }
      return throttleMillis;
    }

    /**
     * Keeps throttle times near a second. A client in debt, which has reconnected, gets one batch.
     */
    int getMaxResponseBytes() {
      refillBalance();
      return balanceBytes < (double) -bytesPerSecond
          ? 1
          : Math.clamp(bytesPerSecond, 1, Integer.MAX_VALUE);
    }

    /** Returns whether the balance is full, so that a new account would be the same. */
    private boolean refillBalance() {
      long nowNanos = loop.getNanos();
      double rate = (double) bytesPerSecond;
      balanceBytes =
          Math.min(
              rate, balanceBytes + rate * (double) (nowNanos - refillNanos) / NANOS_PER_SECOND);
      refillNanos = nowNanos;
      return balanceBytes >= rate;
    }
  }

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Map<ClientQuota.Key, Account> accounts = new TreeMap<>();
  private long generation;
  private long nextSweepNanos;

  QuotaAccounts(NodeRuntime runtime, EventLoop loop) {
    this.runtime = runtime;
    this.loop = loop;
  }

  /** Changes when accounts are removed, after which sessions must find theirs again. */
  long getGeneration() {
    return generation;
  }

  /** Returns the account of the most specific quota that selects a client, or null if none does. */
  @Nullable Account findAccount(SecurityImage image, String userName, String clientId, Kind kind) {
    if (image.getQuotas().isEmpty()) {
      return null;
    }
    for (Match userMatch : Match.values()) {
      for (Match clientMatch : Match.values()) {
        ClientQuota quota =
            image.getQuota(
                new ClientQuota.Key(
                    userMatch,
                    userMatch == Match.NAMED ? userName : "",
                    clientMatch,
                    clientMatch == Match.NAMED ? clientId : "",
                    kind));
        if (quota != null) {
          ClientQuota.Key key =
              new ClientQuota.Key(
                  userMatch,
                  userMatch == Match.ABSENT ? "" : userName,
                  clientMatch,
                  clientMatch == Match.ABSENT ? "" : clientId,
                  kind);
          return openAccount(key, quota);
        }
      }
    }
    return null;
  }

  /** Removes the accounts with a full balance, at most every 10 s and only if there are many. */
  void removeFullAccounts() {
    if (accounts.size() >= MIN_SWEEP_ACCOUNT_COUNT && loop.getNanos() >= nextSweepNanos) {
      nextSweepNanos = loop.getNanos() + TimeUnit.SECONDS.toNanos(10);
      generation += accounts.values().removeIf(Account::refillBalance) ? 1 : 0;
    }
  }

  private Account openAccount(ClientQuota.Key key, ClientQuota quota) {
    long maxCount =
        Math.min(
            MAX_ACCOUNT_COUNT,
            runtime.getMemoryBudget().heapBytes()
                / HEAP_DIVISOR
                / (ACCOUNT_HEAP_BYTES + (long) Character.BYTES * key.clientId().length()));
    // Clients beyond the limit share one account per quota.
    Account account =
        accounts.computeIfAbsent(
            accounts.size() < maxCount || accounts.containsKey(key) ? key : quota.key(),
            _ -> new Account(quota.bytesPerSecond()));
    account.bytesPerSecond = quota.bytesPerSecond();
    return account;
  }
}
