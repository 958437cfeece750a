package io.quorumlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.bench.report.ChangeAttribution.Fencing;
import io.quorumlog.bench.report.ControllerHistory.Change;
import io.quorumlog.common.ChangeCause;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Broker 7 is killed from 10 s to 15 s, and the active controller from 20 s to 25 s. */
class ChangeAttributionTest {
  private static final List<Integer> CONTROLLER_IDS = List.of(9001, 9002, 9003);
  private static final Change TARGET_FENCING =
      new Change(10.1, ChangeCause.FENCING, 50, 50, 150, 0, List.of(7));
  private static final Change FAILBACK =
      new Change(21, ChangeCause.FAILBACK, 30, 30, 0, 0, List.of());

  @Test
  void acceptsFailbackMovesAndIsrExpansionsDuringControllerFault() {
    var attribution =
        createAttribution(
            42,
            CONTROLLER_IDS,
            TARGET_FENCING,
            FAILBACK,
            new Change(22, ChangeCause.ISR_PROPOSAL, 0, 0, 0, 12, List.of()),
            new Change(23, ChangeCause.REASSIGNMENT, 12, 4, 12, 0, List.of()));

    assertThat(attribution.listViolations()).isEmpty();
    assertThat(attribution.listUntargetedFencings()).isEmpty();
    assertThat(attribution.attributeFaults().getLast().measurements())
        .containsEntry(FaultMeasure.PLANNED_EPOCH_CHANGES, 42.0);
  }

  @Test
  void rejectsFencingEvenIfFailbackExplainsObservedCount() {
    var attribution =
        createAttribution(
            5,
            CONTROLLER_IDS,
            TARGET_FENCING,
            FAILBACK,
            new Change(21.5, ChangeCause.FENCING, 5, 5, 15, 0, List.of(7)));

    assertThat(attribution.listViolations())
        .singleElement()
        .asString()
        .contains("at 20 s", "causes [FENCING], fenced brokers [7], first at 21.5 s");
    assertThat(attribution.listUntargetedFencings()).containsExactly(new Fencing(7, 21.5));
  }

  @Test
  void rejectsIsrShrink() {
    assertThat(
            createAttribution(
                    0,
                    CONTROLLER_IDS,
                    new Change(24, ChangeCause.ISR_PROPOSAL, 0, 0, 3, 0, List.of()))
                .listViolations())
        .singleElement()
        .asString()
        .contains("shrank 3 ISRs");
  }

  @Test
  void rejectsChangesThatNoLogExplains() {
    assertThat(createAttribution(31, CONTROLLER_IDS, FAILBACK).listViolations())
        .singleElement()
        .asString()
        .contains("31 partitions", "explain 30");
  }

  @Test
  void rejectsEveryChangeIfOneLogIsMissing() {
    assertThat(createAttribution(30, List.of(9001, 9002), FAILBACK).listViolations())
        .singleElement()
        .asString()
        .contains("30 partitions", "[9001, 9002] explain 0");
  }

  @Test
  void listsPolledFencingsWithoutLogs() {
    var events =
        List.of(
            new Timeline.Event(10.2, Timeline.EventKind.FENCING, "broker 7"),
            new Timeline.Event(10.2, Timeline.EventKind.FENCING, "broker 8"));

    assertThat(
            new ChangeAttribution(ControllerHistory.NONE, createFaults(0), events)
                .listUntargetedFencings())
        .containsExactly(new Fencing(8, 10.2));
  }

  private static ChangeAttribution createAttribution(
      double observedEpochChanges, List<Integer> controllerIds, Change... changes) {
    return new ChangeAttribution(
        new ControllerHistory(controllerIds, CONTROLLER_IDS.size(), List.of(changes), List.of()),
        createFaults(observedEpochChanges),
        List.of());
  }

  private static List<FaultResult> createFaults(double observedEpochChanges) {
    return List.of(
        new FaultResult(
            "kill-broker",
            List.of(7),
            Map.of(FaultMeasure.LEADER_EPOCH_CHANGES, 50.0),
            10,
            new FaultResult.Span(10, 12, 15, true)),
        new FaultResult(
            "kill-controller",
            List.of(9001),
            Map.of(FaultMeasure.LEADER_EPOCH_CHANGES, observedEpochChanges),
            20,
            new FaultResult.Span(20, 22, 25, false)));
  }
}
