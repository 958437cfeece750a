package io.quorumlog.runtime.system;

import io.netty.util.NetUtil;
import io.quorumlog.common.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names with one blocking lookup per name at a time. A name whose queries time out
 * therefore occupies one thread, however often it is dialed, and delays no other name. Thread-safe.
 */
final class HostResolver {
  /** A blocking name service. */
  @FunctionalInterface
  interface Lookup {
    InetAddress resolveHost(String host) throws UnknownHostException;
  }

  private final Executor executor;
  private final Lookup lookup;

  /** The callbacks of each running lookup. Guarded by itself. */
  private final Map<String, List<Consumer<@Nullable InetAddress>>> callbacksByHost =
      new HashMap<>();

  /** {@code executor} must start each task at once. */
  HostResolver(Executor executor, Lookup lookup) {
    this.executor = executor;
    this.lookup = lookup;
  }

  /** Calls {@code callback} on any thread, with an unresolved address if the lookup has failed. */
  void resolveEndpoint(Endpoint endpoint, Consumer<InetSocketAddress> callback) {
    String host = endpoint.host();
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      callback.accept(new InetSocketAddress(host, endpoint.port()));
      return;
    }
    boolean isFirstCallback;
    synchronized (callbacksByHost) {
      isFirstCallback = !callbacksByHost.containsKey(host);
      callbacksByHost
          .computeIfAbsent(host, _ -> new ArrayList<>())
          .add(
              address ->
                  callback.accept(
                      address == null
                          ? InetSocketAddress.createUnresolved(host, endpoint.port())
                          : new InetSocketAddress(address, endpoint.port())));
    }
    if (isFirstCallback) {
      executor.execute(() -> completeLookup(host, findAddress(host)));
    }
  }

  private @Nullable InetAddress findAddress(String host) {
    try {
      return lookup.resolveHost(host);
    } catch (UnknownHostException _) {
      return null;
    }
  }

  private void completeLookup(String host, @Nullable InetAddress address) {
    List<Consumer<@Nullable InetAddress>> callbacks;
    synchronized (callbacksByHost) {
      callbacks = Objects.requireNonNull(callbacksByHost.remove(host));
    }
    callbacks.forEach(callback -> callback.accept(address));
  }
}
