package io.quorumlog.raft.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A configured address that differs from the log's is either an alias or outdated. */
class ControllerAddressesTest {
  private static final Endpoint CONFIGURED = new Endpoint("configured", 1);
  private static final Endpoint REPORTED = new Endpoint("reported", 1);

  private final VoterSet voters =
      VoterSet.createInitial(new TreeMap<>(Map.of(1, new Endpoint("logged", 1))));
  private final ControllerAddresses addresses = new ControllerAddresses(Map.of(1, CONFIGURED));

  @BeforeEach
  void failAtConfiguredAddress() {
    addresses.recordReportedEndpoint(voters.members().getFirst(), REPORTED);
    assertDialedEndpoint(CONFIGURED);
    addresses.recordConnectFailure(1, CONFIGURED);
    addresses.recordReportedEndpoint(voters.members().getFirst(), REPORTED);
    assertDialedEndpoint(REPORTED);
  }

  @Test
  void returnsToAliasIfReportedAddressIsUnreachable() {
    addresses.recordConnectFailure(1, REPORTED);

    assertDialedEndpoint(CONFIGURED);
  }

  @Test
  void keepsReportedAddressOnceItHasAnswered() {
    addresses.recordAnswer(1);
    addresses.recordConnectFailure(1, REPORTED);

    assertDialedEndpoint(REPORTED);
  }

  private void assertDialedEndpoint(Endpoint expected) {
    assertThat(addresses.resolveEndpoints(voters)).containsEntry(1, expected);
  }
}
