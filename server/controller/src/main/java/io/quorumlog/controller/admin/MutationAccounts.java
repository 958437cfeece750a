package io.quorumlog.controller.admin;

import io.quorumlog.common.TokenBucket;
import io.quorumlog.controller.Decision;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The balances of {@code controller_mutation_rate}. They are in this controller's memory only. */
final class MutationAccounts {
  /** The default of Kafka's controller.quota.window.num and its window size. */
  private static final double BURST_SECONDS = 11;

  /** A client chooses its id, so a default quota could otherwise create accounts without end. */
  private static final int MAX_ACCOUNT_COUNT = 2000;

  private final LongSupplier clock;

  /** The least recently used account is first. */
  private final LinkedHashMap<String, TokenBucket> bucketsByKey = new LinkedHashMap<>();

  MutationAccounts(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Returns {@code decider} behind {@code quota}. One topic may exceed the balance by any amount.
   */
  <T> Function<T, Decision<TopicResult>> applyQuota(
      ClusterImage image,
      @Nullable MutationQuota quota,
      Function<T, Decision<TopicResult>> decider) {
    if (quota == null) {
      return decider;
    }
    TokenBucket bucket = openBucket(quota);
    return topic -> {
      if (quota.mode() != MutationQuota.Mode.PERMISSIVE && bucket.getBalance() < 0) {
        throw Errors.THROTTLING_QUOTA_EXCEEDED.exception(
            "The client has exceeded its controller_mutation_rate for the next %d ms."
                .formatted(bucket.getDebtMillis()));
      }
      Decision<TopicResult> decision = decider.apply(topic);
      decision.records().forEach(record -> bucket.removeTokens(countPartitions(image, record)));
      return decision;
    };
  }

  /** Returns for how long the connection is throttled after a request with {@code results}. */
  int getThrottleMillis(@Nullable MutationQuota quota, List<TopicResult> results) {
    if (quota == null) {
      return 0;
    }
    boolean throttles =
        switch (quota.mode()) {
          case STRICT ->
              results.stream()
                  .anyMatch(
                      result -> result.errorCode() == Errors.THROTTLING_QUOTA_EXCEEDED.code());
          case PERMISSIVE -> true;
          case AUTOMATIC_CREATION -> false;
        };
    return throttles ? openBucket(quota).getDebtMillis() : 0;
  }

  private TokenBucket openBucket(MutationQuota quota) {
    long nowNanos = clock.getAsLong();
    double rate = (double) quota.millionthsPerSecond() / 1e6;
    TokenBucket bucket =
        bucketsByKey.computeIfAbsent(
            quota.accountKey(), _ -> new TokenBucket(rate, BURST_SECONDS, nowNanos));
    bucketsByKey.putLast(quota.accountKey(), bucket);
    if (bucketsByKey.size() > MAX_ACCOUNT_COUNT) {
      bucketsByKey.pollFirstEntry();
    }
    bucket.setRate(rate);
    bucket.refillBalance(nowNanos);
    return bucket;
  }

  private static int countPartitions(ClusterImage image, MetadataRecord record) {
    return switch (record) {
      case MetadataRecord.AddPartitions addition -> addition.partitions().size();
      case MetadataRecord.DeleteTopic deletion ->
          Objects.requireNonNull(image.getTopic(deletion.topicId())).getPartitionCount();
      default -> 0;
    };
  }
}
