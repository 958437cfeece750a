package io.quorumlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.bench.workload.DriverPlan;
import io.quorumlog.bench.workload.Shard;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.harness.load.Violations;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FaultMeasurementsTest {
  private static final int RECOVERY_MILLIS = 20;

  private final Traffic stock = createTraffic(DriverPlan.Driver.STOCK);
  private final FaultMeasurements measurements =
      new FaultMeasurements(
          stock, createTraffic(DriverPlan.Driver.LEAN), new ClusterView(Map.of(), Map.of()));

  @Test
  void countsRecordThatIsStillUnacknowledgedAfterRecovery() throws InterruptedException {
    stock.checker.assignSequence(0, 0);

    assertThat(measureRecovery().get(FaultMeasure.STALL_MS))
        .isGreaterThanOrEqualTo(RECOVERY_MILLIS);
  }

  @Test
  void countsUndeliveredRecordOnlyAsConsumerStall() throws InterruptedException {
    stock.checker.assignSequence(0, 0);
    stock.checker.countAcknowledged(0, 0, 1);

    Map<FaultMeasure, Double> values = measureRecovery();

    assertThat(values.get(FaultMeasure.STALL_MS)).isZero();
    assertThat(values.get(FaultMeasure.CONSUMER_STALL_MS)).isGreaterThanOrEqualTo(RECOVERY_MILLIS);
  }

  private Map<FaultMeasure, Double> measureRecovery() throws InterruptedException {
    measurements.beginOutage();
    measurements.endOutage();
    Thread.sleep(RECOVERY_MILLIS);
    measurements.endRecovery();
    return measurements.getValues();
  }

  private static Traffic createTraffic(DriverPlan.Driver driver) {
    Workload workload = Workload.readWorkload("smoke", Map.of());
    return new Traffic(
        workload,
        DriverPlan.planDriver(workload, driver, Shard.parseShard("1/1"), 1),
        1,
        new Violations(),
        new SplittableRandom(1));
  }
}
