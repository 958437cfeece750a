package io.quorumlog.operations;

import io.quorumlog.common.Lists;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.config.ConfigException;

/** Reports a wrong address or listener early. The admin client would retry it for a minute. */
final class BootstrapCheck {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int RESPONSE_TIMEOUT_MILLIS_PER_SERVER = 10_000;
  private static final int MAX_RESPONSE_TIMEOUT_MILLIS = 60_000;

  private BootstrapCheck() {}

  /** Throws a {@link StartupException} unless one of {@code servers} responds to {@code admin}. */
  static void checkServers(Admin admin, String servers) throws InterruptedException {
    List<InetSocketAddress> addresses = resolveAddresses(servers);
    connectToAny(addresses);
    int timeoutMillis =
        Math.min(
            MAX_RESPONSE_TIMEOUT_MILLIS, RESPONSE_TIMEOUT_MILLIS_PER_SERVER * addresses.size());
    AdminCalls.getResult(
        "get a response from a broker",
        admin.describeCluster(new DescribeClusterOptions().timeoutMs(timeoutMillis)).nodes());
  }

  private static List<InetSocketAddress> resolveAddresses(String servers) {
    try {
      return ClientUtils.parseAndValidateAddresses(
          List.of(servers.strip().split("\\s*,\\s*", -1)), ClientDnsLookup.USE_ALL_DNS_IPS);
    } catch (ConfigException e) {
      throw new StartupException(
          "cannot use the brokers '%s': %s".formatted(servers, e.getMessage()), e);
    }
  }

  private static void connectToAny(List<InetSocketAddress> addresses) {
    List<String> failures = new ArrayList<>();
    for (InetSocketAddress address : addresses) {
      try {
        connectToHost(address);
        return;
      } catch (IOException e) {
        failures.add(
            "%s:%d (%s)".formatted(address.getHostString(), address.getPort(), e.getMessage()));
      }
    }
    throw new StartupException(
        "cannot connect to %s: check that the brokers run, and that --bootstrap-server or --dir is right"
            .formatted(Lists.abbreviateList(failures)));
  }

  /** Tries every IP address of the host, as the admin client does. */
  private static void connectToHost(InetSocketAddress address) throws IOException {
    var failure = new IOException("no IP address");
    for (InetAddress ipAddress : InetAddress.getAllByName(address.getHostString())) {
      try (var socket = new Socket()) {
        socket.connect(new InetSocketAddress(ipAddress, address.getPort()), CONNECT_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }
}
