package io.quorumlog.runtime.system;

import io.netty.util.NetUtil;
import io.quorumlog.common.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves host names with one blocking lookup per name at a time. A name whose queries time out
 * therefore occupies one thread, however often it is dialed, and delays no other name. While a
 * name's lookups fail or hang, it keeps its last known address, so that a failover does not depend
 * on the name service. The handshake rejects an address that now belongs to another node.
 * Thread-safe.
 */
final class HostResolver {
  private static final Logger LOG = LoggerFactory.getLogger(HostResolver.class);

  /** How long a connection to a name with a known address waits for a current one. */
  private static final long REFRESH_TIMEOUT_MILLIS = 20;

  /** A blocking name service. */
  @FunctionalInterface
  interface Lookup {
    InetAddress resolveHost(String host) throws UnknownHostException;
  }

  private final Executor executor;
  private final Lookup lookup;
  private final Map<String, CompletableFuture<@Nullable Void>> runningLookupsByHost =
      new ConcurrentHashMap<>();
  private final Map<String, InetAddress> lastAddressesByHost = new ConcurrentHashMap<>();

  /** {@code executor} must start each task at once. */
  HostResolver(Executor executor, Lookup lookup) {
    this.executor = executor;
    this.lookup = lookup;
  }

  /**
   * Calls {@code callback} on any thread, with an unresolved address if no lookup of the name has
   * ever succeeded.
   */
  void resolveEndpoint(Endpoint endpoint, Consumer<InetSocketAddress> callback) {
    String host = endpoint.host();
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      callback.accept(new InetSocketAddress(host, endpoint.port()));
      return;
    }
    CompletableFuture<@Nullable Void> completion = joinLookup(host);
    if (lastAddressesByHost.containsKey(host)) {
      // The future is shared, so later callers do not wait for a lookup that has timed out.
      completion = completion.orTimeout(REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    var _ = completion.whenComplete((_, _) -> callback.accept(getLastAddress(endpoint)));
  }

  private InetSocketAddress getLastAddress(Endpoint endpoint) {
    InetAddress address = lastAddressesByHost.get(endpoint.host());
    return address == null
        ? InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port())
        : new InetSocketAddress(address, endpoint.port());
  }

  /** Returns the running lookup of {@code host}, and starts one if there is none. */
  private CompletableFuture<@Nullable Void> joinLookup(String host) {
    var completion = new CompletableFuture<@Nullable Void>();
    CompletableFuture<@Nullable Void> running = runningLookupsByHost.putIfAbsent(host, completion);
    if (running != null) {
      return running;
    }
    executor.execute(
        () -> {
          try {
            lastAddressesByHost.put(host, lookup.resolveHost(host));
          } catch (UnknownHostException e) {
            LOG.debug("The lookup of host={} failed: {}", host, e.getMessage());
          }
          runningLookupsByHost.remove(host);
          completion.complete(null);
        });
    return completion;
  }
}
