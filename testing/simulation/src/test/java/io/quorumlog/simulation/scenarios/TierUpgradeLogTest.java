package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import org.apache.kafka.common.message.UpdateFeaturesResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** The errors that brokers with equal object store settings log during an upgrade. */
class TierUpgradeLogTest {
  private final Logger logger = (Logger) LoggerFactory.getLogger("io.quorumlog.tier.StoreLocation");
  private final ListAppender<ILoggingEvent> appender = new ListAppender<>();

  @BeforeEach
  void attachAppender() {
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(Level.ERROR);
  }

  @AfterEach
  void detachAppender() {
    logger.setLevel(null);
    logger.detachAppender(appender);
  }

  @Test
  @ExpectedToFail(
      value = "a broker that has not reported its location yet counts as one without a store",
      withExceptions = AssertionError.class)
  void logsNoErrorWhileBrokersReportTheirLocations() {
    TierScenario tier = TierScenario.createAtLevel(FeatureLevels.TIER_PROOFS - 1);
    Scenario scenario = tier.scenario;
    tier.enableTier();
    tier.produceRemoteValues("first", 4);
    tier.stopNodes();
    scenario.cluster.getNodes().forEach(node -> node.setMaxFeatureLevel(FeatureLevels.TIER_PROOFS));
    tier.startNodes();
    // Broker 1 reports its location a second before the others.
    scenario.cluster.getBrokers().stream()
        .skip(1)
        .forEach(broker -> broker.getMachine().stallEventLoop("broker", Duration.ofSeconds(1)));

    var requests = new AdminRequests(scenario.client, 1);
    scenario
        .<UpdateFeaturesResponseData>callClient(
            callback -> requests.raiseFeatureLevel(FeatureLevels.TIER_PROOFS, false, callback))
        .getResult();
    tier.produceRemoteValues("second", 4);

    assertThat(appender.list).extracting(ILoggingEvent::getFormattedMessage).isEmpty();
  }
}
