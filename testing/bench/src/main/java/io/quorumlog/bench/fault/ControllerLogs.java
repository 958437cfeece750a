package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.report.ControllerHistory;
import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what this machine's controllers log after this object's creation. */
public final class ControllerLogs {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private final List<Integer> controllerIds;
  private final int voterCount;
  private final NodeEventLog log;

  public ControllerLogs(@Nullable LocalCluster cluster, ClusterClient client) throws IOException {
    controllerIds =
        cluster == null
            ? List.of()
            : cluster.readManifest().listNodes(NodeRole.CONTROLLER).stream()
                .map(NodeEntry::id)
                .toList();
    voterCount = controllerIds.isEmpty() ? 0 : client.describeQuorum().currentVoters().size();
    log =
        new NodeEventLog(
            cluster == null ? List.of() : controllerIds.stream().map(cluster::getLogFile).toList());
  }

  public boolean isEmpty() {
    return controllerIds.isEmpty();
  }

  public ControllerHistory readHistory(Instant startTime) throws IOException {
    List<ControllerHistory.Change> changes = new ArrayList<>();
    List<ControllerHistory.Spread> spreads = new ArrayList<>();
    for (NodeEventLog.Occurrence line : log.readOccurrences()) {
      double seconds = startTime.until(line.time()).toMillis() / 1e3;
      if (line.isOf(NodeEvent.PARTITIONS_CHANGED)) {
        changes.add(
            new ControllerHistory.Change(
                seconds,
                ChangeCause.valueOf(line.getField("cause")),
                Integer.parseInt(line.getField("leader_epochs")),
                Integer.parseInt(line.getField("leaders")),
                Integer.parseInt(line.getField("isr_shrinks")),
                Integer.parseInt(line.getField("isr_expansions")),
                NUMBER
                    .matcher(line.getField("fenced"))
                    .results()
                    .map(id -> Integer.valueOf(id.group()))
                    .toList()));
      } else if (line.isOf(NodeEvent.BROKER_CHANGE_SPREAD)) {
        spreads.add(
            new ControllerHistory.Spread(
                seconds,
                Double.parseDouble(line.getField("peers_ms")),
                Double.parseDouble(line.getField("all_ms"))));
      }
    }
    changes.sort(Comparator.comparingDouble(ControllerHistory.Change::seconds));
    return new ControllerHistory(controllerIds, voterCount, changes, spreads);
  }
}
