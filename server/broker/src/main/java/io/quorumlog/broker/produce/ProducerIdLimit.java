package io.quorumlog.broker.produce;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.StorageSettings;
import java.util.LinkedHashMap;

/**
 * Bounds the producer state that one client can make this broker and its followers hold. A
 * partition remembers each producer id for {@code producer.id.expiration.ms}, so an application
 * that creates a producer per record would otherwise fill the disk.
 *
 * <p>Each client has a token bucket that refills in that time. A client is a principal, or an
 * address if it is anonymous.
 */
final class ProducerIdLimit {
  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final long periodNanos;
  private final long costNanos;

  /** When each client's bucket is full again. The least recently charged client is first. */
  private final LinkedHashMap<String, Long> refillEndNanosByClient = new LinkedHashMap<>();

  ProducerIdLimit(BrokerServices services) {
    runtime = services.runtime();
    loop = services.loop();
    periodNanos = services.settings().get(StorageSettings.PRODUCER_EXPIRATION).toNanos();
    costNanos = periodNanos / services.settings().get(RequestSettings.MAX_PRODUCER_IDS);
  }

  /**
   * Charges a batch that starts a producer's sequence, and returns false if it is over the limit.
   */
  boolean admitBatch(PartitionAppend append) {
    if (!append.mayStartProducer()
        || (append.baseSequence != 0 && !append.isOldestPendingBatch())) {
      return true;
    }
    long nowNanos = loop.getNanos();
    while (!refillEndNanosByClient.isEmpty()
        && refillEndNanosByClient.firstEntry().getValue() <= nowNanos) {
      refillEndNanosByClient.pollFirstEntry();
    }
    String client = identifyClient(append.request.context);
    long refillEndNanos =
        Math.max(nowNanos, refillEndNanosByClient.getOrDefault(client, nowNanos)) + costNanos;
    if (refillEndNanos - nowNanos > periodNanos) {
      runtime.countEvent("broker.producer_id_limit");
      return false;
    }
    refillEndNanosByClient.putLast(client, refillEndNanos);
    return true;
  }

  private static String identifyClient(RequestContext context) {
    String principal = context.getSession().getPrincipal();
    return principal.equals(ClientSession.ANONYMOUS_PRINCIPAL)
        ? context.getClientHost()
        : principal;
  }
}
