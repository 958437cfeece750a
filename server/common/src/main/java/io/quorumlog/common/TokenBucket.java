package io.quorumlog.common;

/** A balance that refills at a rate up to a capacity, and may become negative. It starts full. */
public final class TokenBucket {
  /** The result of {@link #reserveToken} if the delay would be too long. */
  public static final int REFUSED = -1;

  private static final double NANOS_PER_SECOND = 1e9;

  private final double capacitySeconds;
  private double ratePerSecond;
  private double balance;
  private long refillNanos;

  /** The capacity is the refill of {@code capacitySeconds}. */
  public TokenBucket(double ratePerSecond, double capacitySeconds, long nowNanos) {
    this.ratePerSecond = ratePerSecond;
    this.capacitySeconds = capacitySeconds;
    balance = ratePerSecond * capacitySeconds;
    refillNanos = nowNanos;
  }

  public double getRate() {
    return ratePerSecond;
  }

  /** Also applies to the time since the last refill. */
  public void setRate(double ratePerSecond) {
    this.ratePerSecond = ratePerSecond;
  }

  /** Returns the balance as of the last refill. */
  public double getBalance() {
    return balance;
  }

  /** Returns whether the bucket is full, so that a new one would be the same. */
  public boolean refillBalance(long nowNanos) {
    double capacity = ratePerSecond * capacitySeconds;
    balance =
        Math.min(
            capacity,
            balance + ratePerSecond * (double) (nowNanos - refillNanos) / NANOS_PER_SECOND);
    refillNanos = nowNanos;
    return balance >= capacity;
  }

  public void removeTokens(double count) {
    balance -= count;
  }

  /** Cancels the debt beyond the refill of {@code maxDebtSeconds}. */
  public void limitDebt(double maxDebtSeconds) {
    balance = Math.max(balance, -ratePerSecond * maxDebtSeconds);
  }

  /** Returns the time from the last refill until the balance is 0, or 0 if it is not negative. */
  public int getDebtMillis() {
    return (int) Math.ceil(Math.max(0, -balance) * 1000 / ratePerSecond);
  }

  /**
   * Removes one token and returns the milliseconds until it is paid for. Removes none, and returns
   * {@link #REFUSED}, if that would exceed {@code maxDelayMillis}.
   */
  public int reserveToken(long nowNanos, int maxDelayMillis) {
    refillBalance(nowNanos);
    if ((1 - balance) * 1000 / ratePerSecond > maxDelayMillis) {
      return REFUSED;
    }
    removeTokens(1);
    return getDebtMillis();
  }
}
