package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord.SetBrokerConfig;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConfiguredTopicDefaultsTest {
  private static final Settings OLD_FILE = new Settings(Map.of("log.retention.hours", "1"));
  private static final Settings NEW_FILE = new Settings(Map.of("log.retention.ms", "-1"));

  private final ConfiguredTopicDefaults defaults = new ConfiguredTopicDefaults(OLD_FILE);
  private final ClusterImage emptyImage = ClusterImages.createEmpty();

  @Test
  void keepsValueOfRestartedControllerAfterFailover() {
    defaults.handleConfigReload(NEW_FILE);
    ClusterImage image =
        emptyImage
            .applyRecords(1, new ConfiguredTopicDefaults(NEW_FILE).planUpdate(emptyImage))
            .image();

    assertThat(defaults.planUpdate(image)).isEmpty();
  }

  @Test
  void storesOnlyValuesThatFileHasHadSinceStart() {
    defaults.handleConfigReload(OLD_FILE.withValue("log.retention.bytes", "1"));

    assertThat(defaults.planUpdate(emptyImage))
        .containsExactly(
            new SetBrokerConfig(
                BrokerConfigs.CONTROLLER_FILE, Map.of("log.retention.ms", "3600000")));
  }
}
