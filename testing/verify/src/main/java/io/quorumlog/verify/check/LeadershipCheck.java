package io.quorumlog.verify.check;

import io.quorumlog.harness.check.CompletedMaximum;
import io.quorumlog.harness.check.EpochLeaders;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FinalRecord;
import io.quorumlog.verify.history.Event.Leadership;
import io.quorumlog.verify.history.Event.MetadataRead;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks who acknowledged the writes that were sent straight to brokers. A write's leader epoch is
 * the one stamped on its stored batch.
 */
final class LeadershipCheck {

  private LeadershipCheck() {}

  static CheckResult check(History history, FinalLogs logs) {
    List<String> violations = new ArrayList<>();
    EpochLeaders<Integer> leaders = new EpochLeaders<>();
    for (MetadataRead read : history.listEvents(MetadataRead.class)) {
      for (int partition = 0; partition < read.partitions().size(); partition++) {
        Leadership leadership = read.partitions().get(partition);
        if (leadership.leaderId() >= 0) {
          leaders
              .checkLeader(partition, leadership.leaderEpoch(), leadership.leaderId())
              .ifPresent(
                  conflict -> violations.add("metadata names brokers that conflict: " + conflict));
        }
      }
    }

    Map<Write, Integer> epochsByWrite = new LinkedHashMap<>();
    CompletedMaximum<Integer> acknowledgedEpochs = new CompletedMaximum<>();
    for (Write write : FinalLogs.listAcknowledgedWrites(history)) {
      FinalRecord record = logs.findRecord(write.partition(), write.offset(), write.value());
      if (record != null) {
        epochsByWrite.put(write, record.leaderEpoch());
        acknowledgedEpochs.addValue(write.partition(), write.endMicros(), record.leaderEpoch());
      } else if (logs.isComplete() && write.brokerId() != Write.STOCK_CLIENT) {
        violations.add("acknowledged by a broker whose record is not in the final log: " + write);
      }
    }
    CompletedMaximum<List<Integer>> epochsByPartitionAndBroker = new CompletedMaximum<>();
    epochsByWrite.forEach(
        (write, leaderEpoch) -> {
          if (write.brokerId() != Write.STOCK_CLIENT) {
            leaders
                .checkLeader(write.partition(), leaderEpoch, write.brokerId())
                .ifPresent(
                    conflict ->
                        violations.add(
                            conflict + ": one was its leader, but another acknowledged " + write));
          }
          if (acknowledgedEpochs.getMaximumBefore(write.partition(), write.startMicros())
              > leaderEpoch) {
            violations.add(
                "accepted in leader epoch %d after a later epoch had acknowledged a write: %s"
                    .formatted(leaderEpoch, write));
          }
          epochsByPartitionAndBroker.addValue(
              List.of(write.partition(), write.brokerId()), write.endMicros(), leaderEpoch);
        });
    List<Write> deposedWrites =
        history.listEvents(Write.class).stream()
            .filter(
                write -> {
                  long ownEpoch =
                      epochsByPartitionAndBroker.getMaximumBefore(
                          List.of(write.partition(), write.brokerId()), write.startMicros());
                  return write.outcome() == Event.Outcome.REFUSED
                      && write.brokerId() != Write.STOCK_CLIENT
                      && ownEpoch >= 0
                      && ownEpoch
                          < acknowledgedEpochs.getMaximumBefore(
                              write.partition(), write.endMicros());
                })
            .toList();
    return new CheckResult(
        "2. One broker acknowledges writes in each leader epoch, and a deposed leader refuses them.",
        !deposedWrites.isEmpty(),
        "%d leader epochs; deposed leaders refused %d writes, %d of them with acks=1"
            .formatted(
                leaders.getEpochCount(),
                deposedWrites.size(),
                deposedWrites.stream().filter(write -> write.acks() == 1).count()),
        violations);
  }
}
