package io.quorumlog.controller.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The table of docs/failure-detection.md, for five controllers and timeouts of 300 and 3000. An
 * observation is written as the initial of its status and its silence.
 */
class FencingRuleTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "crash,                            D1 D1 D1,         D1 A0,      true,  true,  true",
    "crash without peers,              D1 D1 D1,         '',         true,  true,  true",
    "a standby has restarted,          D1 D1 U900,       '',         true,  true,  false",
    "and a peer has lost its link,     D1 D1 U900,       D1,         true,  true,  true",
    "and the session has expired,      D300 U300 U900,   '',         true,  true,  true",
    "every broker refuses,             D900 D900 D900,   '',         true,  false, false",
    "one controller is rejected,       D900 A0 A0,       D900,       true,  true,  false",
    "one standby contradicts,          D900 D900 D900 A0, D900,      true,  true,  false",
    "only a minority has reported,     D900 D900,        D900,       true,  true,  false",
    "all controllers are rejected,     D900 D900 D900,   A0 A0,      true,  true,  false",
    "connections were reset,           D1 D1 D1,         D1,         false, true,  false",
    "silence,                          S300 S300 S300,   A400,       false, true,  true",
    "one silence is too short, S900 S900 S299,  S900,       false, true,  false",
    "dead half of the fleet,           S300 S300 S300,   S400 S400,  false, false, true",
    "controllers are cut off,          S9000 S9000 S9000, '',        false, false, false",
    "half of the fleet is cut off,     S9000 S9000 S9000, A0 A0,     false, false, false",
    "and a peer misses it briefly,     S9000 S9000 S9000, A0 S2999,  false, false, false",
    "and a peer misses it too long,    S9000 S9000 S9000, A0 A0 S3000, false, false, true",
    "peers contradict,                 S2999 S2999 S2999, A0 A0 S900, false, true, false",
    "peers contradict for too long,    S3000 S3000 S3000, A0 A0,     false, true,  true",
  })
  void decidesFromObservations(
      String description,
      String controllers,
      String peers,
      boolean refusesConnections,
      boolean reachesFleet,
      boolean expectsFailure) {
    assertThat(findFailure(controllers, peers, refusesConnections, reachesFleet, null) != null)
        .as(description)
        .isEqualTo(expectsFailure);
  }

  @ParameterizedTest
  @CsvSource({"2000, 249, true", "2000, 250, false"})
  void fencesStalledBrokerUnlessItsPeersAreSlowToo(
      long delayNanos, long sharedDelayNanos, boolean expectsFailure) {
    var stall = new FencingRule.Stall(delayNanos, sharedDelayNanos);
    assertThat(findFailure("A0", "A0", false, true, stall) != null).isEqualTo(expectsFailure);
  }

  private static @Nullable String findFailure(
      String controllers,
      String peers,
      boolean refusesConnections,
      boolean reachesFleet,
      FencingRule.@Nullable Stall stall) {
    return FencingRule.findFailure(
        new FencingRule.BrokerReports(
            parseObservations(controllers),
            parseObservations(peers),
            refusesConnections,
            /* hasAnnouncedExit= */ false,
            /* sessionTimeoutNanos= */ 300,
            stall),
        new FencingRule.Fleet(5, 3000, reachesFleet, reachesFleet));
  }

  private static List<Observation> parseObservations(String text) {
    return Pattern.compile("([ASDU])(\\d+)")
        .matcher(text)
        .results()
        .map(
            match ->
                new Observation(
                    Status.values()["ASDU".indexOf(match.group(1))],
                    Long.parseLong(match.group(2))))
        .toList();
  }
}
