package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Finds the fenced brokers whose heartbeat connections stay open and silent. Those of their clients
 * are then open too, so the other brokers must free the clients.
 */
final class SilentBrokers {
  /** A frozen broker's watchdog resets its connections earlier, and a short pause has ended. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private final HeartbeatTable table;
  private final Standbys standbys;

  /** The brokers that have been fenced, and not yet examined. */
  private final Set<Integer> candidateIds = new TreeSet<>();

  SilentBrokers(HeartbeatTable table, Standbys standbys) {
    this.table = table;
    this.standbys = standbys;
  }

  /** Called only on the active controller. */
  void applyDelta(MetadataDelta delta) {
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration previous = delta.previousImage().getBroker(brokerId);
      if (previous != null && previous.state() != State.FENCED) {
        candidateIds.add(brokerId);
      }
    }
  }

  /** Returns each silent broker once per fencing. */
  List<Integer> takeSilentBrokerIds(ClusterImage image) {
    List<Integer> silentIds = new ArrayList<>();
    for (int brokerId : List.copyOf(candidateIds)) {
      BrokerRegistration broker = image.getBroker(brokerId);
      if (broker == null
          || broker.state() != State.FENCED
          || table.observeProcess(broker.incarnationId()).status() != Status.SILENT
          || standbys.findObserver(broker.incarnationId()) != null) {
        candidateIds.remove(brokerId);
      } else if (table.getOverdueNanos(broker.incarnationId()) >= SILENCE_NANOS) {
        candidateIds.remove(brokerId);
        silentIds.add(brokerId);
      }
    }
    return silentIds;
  }
}
