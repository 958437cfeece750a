package io.quorumlog.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeSettingsTest {
  @Test
  void parsesVotersWithSpacesAndIpv6() {
    Settings settings =
        new Settings(Map.of("controller.quorum.voters", " 2@[::1]:9093, 1@alpha:9094 "));
    assertThat(settings.get(NodeSettings.VOTERS))
        .containsExactly(
            Map.entry(1, new Endpoint("alpha", 9094)), Map.entry(2, new Endpoint("::1", 9093)));
  }

  @Test
  void namesKeyValueAndExpectationOfInvalidValue() {
    assertThatThrownBy(() -> new Settings(Map.of("node.id", "-1")).get(NodeSettings.NODE_ID))
        .isInstanceOf(StartupException.class)
        .hasMessage(
            "invalid value '-1' for configuration key node.id: expected an integer from 0 to 2147483647");
  }

  @Test
  void bindsLoopbackByDefault() {
    assertThat(NodeSettings.getBindEndpoint(new Settings(Map.of()), NodeSettings.CLIENT_LISTENER))
        .isEqualTo(new Endpoint("127.0.0.1", 9092));
  }

  @Test
  void refusesToAdvertiseWildcardAddress() {
    Settings settings = new Settings(Map.of("listeners", "PLAINTEXT://:9092"));
    assertThatThrownBy(
            () -> NodeSettings.getAdvertisedEndpoint(settings, NodeSettings.CLIENT_LISTENER))
        .hasMessageContaining("advertised.listeners");
    assertThat(
            NodeSettings.getAdvertisedEndpoint(
                settings.withValue("advertised.listeners", "PLAINTEXT://alpha:19092"),
                NodeSettings.CLIENT_LISTENER))
        .isEqualTo(new Endpoint("alpha", 19092));
  }

  @Test
  void keepsIndexesOfDataDirectoriesAfterEmptyEntry() {
    assertThat(NodeSettings.getDataDirectories(new Settings(Map.of("log.dirs", "/a, ,/c"))))
        .isEqualTo(Map.of(0, "/a", 2, "/c"));
  }

  @Test
  void refusesEmptyOrRepeatedDataDirectories() {
    assertThatThrownBy(() -> new Settings(Map.of("log.dirs", ",")).get(NodeSettings.LOG_DIRS))
        .hasMessageContaining("1 to 100 directories");
    assertThatThrownBy(() -> new Settings(Map.of("log.dirs", "/a,/a")).get(NodeSettings.LOG_DIRS))
        .hasMessageContaining("listed twice");
  }
}
