package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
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
}
