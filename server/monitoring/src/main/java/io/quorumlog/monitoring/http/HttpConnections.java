package io.quorumlog.monitoring.http;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the descriptors and the memory of HTTP clients. A new connection may be a health probe, so
 * it is never refused. It replaces the least recently used one of the host that has the most.
 * Confined to the server's event loop.
 */
final class HttpConnections {
  private static final int MAX_CONNECTION_COUNT = 128;

  private final LinkedHashMap<Channel, InetAddress> hostsByChannel = new LinkedHashMap<>();

  void addConnection(Channel channel) {
    if (hostsByChannel.size() >= MAX_CONNECTION_COUNT) {
      closeLeastRecentlyUsed();
    }
    hostsByChannel.put(channel, ((InetSocketAddress) channel.remoteAddress()).getAddress());
    channel.closeFuture().addListener(_ -> hostsByChannel.remove(channel));
  }

  void recordRequest(Channel channel) {
    InetAddress host = hostsByChannel.get(channel);
    if (host != null) {
      hostsByChannel.putLast(channel, host);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
  private void closeLeastRecentlyUsed() {
    Map<InetAddress, Integer> countsByHost = new HashMap<>();
    hostsByChannel.values().forEach(host -> countsByHost.merge(host, 1, Integer::sum));
    // Among equal counts, this returns the first.
    Channel channel =
        Collections.max(
                hostsByChannel.entrySet(),
                Comparator.comparing(entry -> countsByHost.getOrDefault(entry.getValue(), 0)))
            .getKey();
    hostsByChannel.remove(channel);
    // Skips the TLS handler, which would wait for a stalled client to read its close_notify.
    channel.pipeline().firstContext().close();
  }
}
