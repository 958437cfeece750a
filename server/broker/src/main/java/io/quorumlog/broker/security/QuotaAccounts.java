package io.quorumlog.broker.security;

import io.quorumlog.common.TokenBucket;
import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The token buckets of the quotas that a broker enforces. A request is served first and charged
 * afterwards, and its connection is then throttled until the debt is paid (KIP-219). A throttle
 * does not slow a client that reconnects, so the requests of a new connection also need admission
 * before they are served.
 */
final class QuotaAccounts {
  /** A client chooses its id, so a default quota could otherwise create accounts without end. */
  private static final int MAX_ACCOUNT_COUNT = 100_000;

  private static final int HEAP_DIVISOR = 32;
  private static final int ACCOUNT_HEAP_BYTES = 256;

  private static final int MIN_SWEEP_ACCOUNT_COUNT = 1024;
  private static final double NANOS_PER_SECOND = 1e9;

  /** The debt that new connections may cause without a delay, in seconds of quota. */
  private static final double WINDOW_SECONDS = 11;

  /** Beyond the window, new connections get this share of the quota, so that they do not starve. */
  private static final double NEW_CONNECTION_SHARE = 0.5;

  /** As in Kafka, so that a throttled consumer's heartbeats still arrive in time. */
  private static final int MAX_REQUEST_THROTTLE_MILLIS = 1000;

  private static final double MEAN_SIZE_WEIGHT = 1.0 / 16;

  /**
   * After this many throttles, a connection has shown that its client waits for them. One is too
   * few, because the socket of a client that has left can still hold its next request.
   */
  private static final int ESTABLISHED_THROTTLE_COUNT = 2;

  /** Counts the throttles of one connection, up to {@link #ESTABLISHED_THROTTLE_COUNT}. */
  static final class ThrottleCounter {
    private int count;

    boolean isEstablished() {
      return count >= ESTABLISHED_THROTTLE_COUNT;
    }
  }

  /** The balance of the clients that share a quota. It holds at most one second's worth. */
  final class Account {
    private final TokenBucket bucket;

    /** From then on, one request of a new connection is admitted whatever the debt. */
    private long nextAdmissionNanos = loop.getNanos();

    /** The exponential moving average of the nonzero charges. */
    private double meanChargeBytes;

    private Account(long ratePerSecond) {
      bucket = new TokenBucket((double) ratePerSecond, 1, loop.getNanos());
    }

    /**
     * Admits a new connection's request of {@code sizeBytes} and returns 0, or returns the delay in
     * milliseconds until its next attempt.
     */
    int admitRequest(int sizeBytes) {
      long nowNanos = loop.getNanos();
      bucket.refillBalance(nowNanos);
      double requestSeconds = sizeBytes / bucket.getRate();
      double delaySeconds =
          Math.min(
              getWeightedDebtSeconds(sizeBytes) - Math.max(0, WINDOW_SECONDS - requestSeconds),
              (double) (nextAdmissionNanos - nowNanos) / NANOS_PER_SECOND);
      if (delaySeconds > 0) {
        runtime.countEvent("security.client_throttled");
        return (int) Math.ceil(delaySeconds * 1000);
      }
      long intervalNanos = (long) (requestSeconds / NEW_CONNECTION_SHARE * NANOS_PER_SECOND);
      nextAdmissionNanos = Math.max(nextAdmissionNanos, nowNanos + intervalNanos);
      return 0;
    }

    /** Calls {@link #admitRequest} for a request whose charge is not known yet. */
    int admitRequestOfMeanSize() {
      return admitRequest((int) meanChargeBytes);
    }

    /**
     * Returns the throttle time in milliseconds, which pays for the debt and {@code sizeBytes}.
     * Only the weighted debt lengthens it beyond {@link #WINDOW_SECONDS}.
     */
    int chargeBytes(int sizeBytes, ThrottleCounter throttles) {
      refillBalance();
      bucket.removeTokens(sizeBytes);
      if (sizeBytes > 0) {
        meanChargeBytes +=
            (sizeBytes - meanChargeBytes) * (meanChargeBytes == 0 ? 1 : MEAN_SIZE_WEIGHT);
      }
      if (bucket.getBalance() >= 0) {
        return 0;
      }
      runtime.countEvent("security.client_throttled");
      throttles.count += throttles.isEstablished() ? 0 : 1;
      double maxMillis = 1000 * Math.max(WINDOW_SECONDS, getWeightedDebtSeconds(sizeBytes));
      return (int) Math.ceil(Math.min(bucket.getDebtMillis(), maxMillis));
    }

    /**
     * Returns the debt, reduced in proportion for a request below the mean size. It still grows
     * with the debt, so the rate of all connections converges to the quota.
     */
    private double getWeightedDebtSeconds(int sizeBytes) {
      double weight = sizeBytes < meanChargeBytes ? sizeBytes / meanChargeBytes : 1;
      return -bucket.getBalance() * weight / bucket.getRate();
    }

    /**
     * Keeps throttle times near a second. A client in debt, which has reconnected, gets one batch.
     */
    int getMaxResponseBytes() {
      refillBalance();
      return bucket.getBalance() < -bucket.getRate()
          ? 1
          : Math.clamp((long) bucket.getRate(), 1, Integer.MAX_VALUE);
    }

    /** Its throttles are short, so only a bound keeps the debt from outlasting the load. */
    void chargeRequestTime(long nanos) {
      refillBalance();
      bucket.removeTokens((double) nanos);
      bucket.limitDebt(WINDOW_SECONDS);
    }

    int getRequestThrottleMillis() {
      return Math.min(getDebtMillis(), MAX_REQUEST_THROTTLE_MILLIS);
    }

    int getDebtMillis() {
      refillBalance();
      return bucket.getDebtMillis();
    }

    void setDebt(int debtMillis) {
      refillBalance();
      bucket.removeTokens(bucket.getBalance() + bucket.getRate() * debtMillis / 1000);
    }

    /** Implements {@link ClientSession#admitConnection}. */
    int admitConnection() {
      return bucket.reserveToken(loop.getNanos(), ClientSession.MAX_CONNECTION_DELAY_MILLIS);
    }

    private boolean refillBalance() {
      return bucket.refillBalance(loop.getNanos());
    }
  }

  /** A quota that applies to a client, and the key of the account that the client is charged on. */
  record Selection(ClientQuota quota, ClientQuota.Key accountKey) {}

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
    Selection selection = selectQuota(image, userName, clientId, kind);
    return selection == null ? null : openAccount(selection.accountKey, selection.quota);
  }

  static @Nullable Selection selectQuota(
      SecurityImage image, String userName, String clientId, Kind kind) {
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
          return new Selection(quota, key);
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
    account.bucket.setRate((double) quota.bytesPerSecond());
    return account;
  }
}
