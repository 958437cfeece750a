package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private final List<Runnable> lookups = new ArrayList<>();
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final HostResolver resolver =
      new HostResolver(
          lookups::add,
          host -> {
            if (host.equals("dead")) {
              throw new UnknownHostException(host);
            }
            return InetAddress.getLoopbackAddress();
          });

  @Test
  void resolvesOtherNameWhileRepeatedlyDialedNameIsPending() {
    for (int attempt = 0; attempt < 100; attempt++) {
      resolver.resolveEndpoint(new Endpoint("dead", 1), addresses::add);
    }
    resolver.resolveEndpoint(new Endpoint("live", 2), addresses::add);
    assertThat(lookups).hasSize(2);

    lookups.removeLast().run();
    assertThat(addresses)
        .containsExactly(new InetSocketAddress(InetAddress.getLoopbackAddress(), 2));
    addresses.clear();
    lookups.removeLast().run();
    assertThat(addresses).hasSize(100).allMatch(InetSocketAddress::isUnresolved);

    resolver.resolveEndpoint(new Endpoint("dead", 1), addresses::add);
    assertThat(lookups).hasSize(1);
  }

  @Test
  void usesLastKnownAddressWhileLookupsFailOrHang() throws Exception {
    var records = new HashMap<String, InetAddress>();
    var changingResolver =
        new HostResolver(
            lookups::add,
            host -> Optional.ofNullable(records.get(host)).orElseThrow(UnknownHostException::new));
    var results = new LinkedBlockingQueue<InetSocketAddress>();
    var endpoint = new Endpoint("node", 1);
    for (String literal : List.of("127.0.0.2", "127.0.0.3")) {
      var expected = new InetSocketAddress(InetAddress.ofLiteral(literal), 1);
      records.put("node", expected.getAddress());
      changingResolver.resolveEndpoint(endpoint, _ -> {});
      lookups.removeLast().run();

      records.clear();
      changingResolver.resolveEndpoint(endpoint, results::add);
      lookups.removeLast().run();
      assertThat(results.poll(1, TimeUnit.MINUTES)).isEqualTo(expected);

      changingResolver.resolveEndpoint(endpoint, results::add);
      assertThat(results.poll(1, TimeUnit.MINUTES)).isEqualTo(expected);
      lookups.removeLast().run();
    }
  }
}
