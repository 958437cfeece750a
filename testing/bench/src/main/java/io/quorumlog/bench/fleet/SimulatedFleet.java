package io.quorumlog.bench.fleet;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.QuorumSession;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.logging.LogbackLevels;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/**
 * Runs {@link SimulatedBroker}s in this process, against controllers on this machine. They take
 * {@link #RACK_COUNT} racks in turn.
 */
public final class SimulatedFleet implements Closeable {
  public static final int RACK_COUNT = 3;

  /** The id of an observer that never registers. */
  private static final int READER_ID = 9_998;

  private record RunningBroker(EventLoop loop, SimulatedBroker broker) {}

  private record RunningRack(FleetProcess process, List<RunningBroker> brokers) {}

  private final Path secretFile;
  private final String voters;

  /** Holds the machines' directories and their advertised port. */
  private final FleetProcess storage;

  private final SharedMetadata metadata = new SharedMetadata();
  private final Map<Integer, SimulatedMachine> machinesByBrokerId = new LinkedHashMap<>();
  private final Map<Integer, RunningRack> racksByIndex = new HashMap<>();
  private final LongAdder proposalCount = new LongAdder();
  private volatile boolean isSetUp;

  /** Starts no broker until {@link #startRack}. */
  public SimulatedFleet(Path secretFile, List<NodeEntry> controllers, List<Integer> brokerIds)
      throws IOException {
    this.secretFile = secretFile;
    voters =
        controllers.stream()
            .map(controller -> controller.id() + "@" + controller.getEndpoint())
            .collect(Collectors.joining(","));
    // Each broker would log each fencing, and each shared loop its waits for a core.
    if (!brokerIds.isEmpty()) {
      var levels = new LogbackLevels();
      levels.setLevel(QuorumSession.class.getPackageName(), "ERROR");
      levels.setLevel(SystemRuntime.class.getPackageName(), "ERROR");
    }
    storage = new FleetProcess(secretFile);
    if (!brokerIds.isEmpty()) {
      startReader();
    }
    storage.getRuntime().startLoops();
    for (int brokerId : brokerIds) {
      Disk disk = storage.getRuntime().getDisk().openDirectory(Integer.toString(brokerId));
      machinesByBrokerId.put(
          brokerId, new SimulatedMachine(brokerId, machinesByBrokerId.size(), RACK_COUNT, disk));
    }
  }

  /** The reader has a loop of its own, so the brokers' work delays no entry's first arrival. */
  private void startReader() {
    EventLoop loop = storage.getRuntime().createEventLoop("simulated-reader");
    var machine = new SimulatedMachine(READER_ID, 0, RACK_COUNT, storage.getRuntime().getDisk());
    var _ =
        new SimulatedObserver(
            loop,
            createSettings(machine),
            machine,
            this,
            new SharedMetadataView(metadata, loop, READER_ID));
  }

  public void startRack(int rackIndex) throws IOException {
    List<SimulatedMachine> machines = listMachines(rackIndex);
    var rack = new RunningRack(new FleetProcess(secretFile), new ArrayList<>());
    racksByIndex.put(rackIndex, rack);
    for (String host : machines.stream().map(machine -> machine.host).distinct().toList()) {
      rack.process.holdAddress(new InetSocketAddress(host, storage.getPort()));
    }
    List<EventLoop> loops = rack.process.createLoops("simulated", machines.size());
    List<EventLoop> heartbeatLoops = rack.process.createLoops("heartbeat", machines.size());
    for (int index = 0; index < machines.size(); index++) {
      SimulatedMachine machine = machines.get(index);
      EventLoop loop = loops.get(index % loops.size());
      var runtime =
          new BrokerRuntime(
              rack.process.getRuntime(), heartbeatLoops.get(index % loops.size()), machine);
      var broker = new SimulatedBroker(this, runtime, loop, createSettings(machine));
      rack.brokers.add(new RunningBroker(loop, broker));
      loop.execute(broker::startSession);
    }
    machines.forEach(machine -> machine.killNanos = null);
    rack.process.getRuntime().startLoops();
  }

  /**
   * Lets every broker fetch the metadata. Until then only the reader does, which spares the set-up
   * a copy of each registration and topic for each broker.
   */
  public void completeSetUp() {
    isSetUp = true;
  }

  /** Closes the connections of a rack's brokers, and tells their peers. */
  public void killRack(int rackIndex) throws IOException {
    RunningRack rack = Objects.requireNonNull(racksByIndex.remove(rackIndex));
    long killNanos = System.nanoTime();
    listMachines(rackIndex).forEach(machine -> machine.killNanos = killNanos);
    for (RunningRack survivor : racksByIndex.values()) {
      survivor.brokers.forEach(running -> running.loop.execute(running.broker::handleKill));
    }
    rack.process.close();
  }

  public List<Integer> listBrokerIds(int rackIndex) {
    return listMachines(rackIndex).stream().map(machine -> machine.brokerId).toList();
  }

  public SharedMetadata getMetadata() {
    return metadata;
  }

  /** Returns the end offset of the metadata that every running broker has applied. */
  public long getMinAppliedOffset() {
    return machinesByBrokerId.values().stream()
        .filter(machine -> machine.killNanos == null)
        .mapToLong(machine -> machine.endPosition.endOffset())
        .min()
        .orElse(0);
  }

  /** Counts the partitions of all ISR proposals so far, without the repetitions of requests. */
  public long getProposalCount() {
    return proposalCount.sum();
  }

  /** Counts how often a running broker has repeated its requests for lack of a response. */
  public long getResponseTimeoutCount() {
    return racksByIndex.values().stream()
        .map(rack -> rack.process.getRuntime().getEventCounts())
        .mapToLong(counts -> counts.getOrDefault("session.response_timed_out", 0L))
        .sum();
  }

  @Override
  public void close() throws IOException {
    for (RunningRack rack : racksByIndex.values()) {
      rack.process.close();
    }
    storage.close();
  }

  /** Returns how long ago {@code brokerId} was killed, or 0 if it runs. Thread-safe. */
  long getSilenceNanos(int brokerId) {
    SimulatedMachine machine = machinesByBrokerId.get(brokerId);
    Long killNanos = machine == null ? null : machine.killNanos;
    return killNanos == null ? 0 : Math.max(1, System.nanoTime() - killNanos);
  }

  boolean isFetching(int brokerId) {
    return isSetUp || brokerId == READER_ID;
  }

  void countProposals(int partitionCount) {
    proposalCount.add(partitionCount);
  }

  private List<SimulatedMachine> listMachines(int rackIndex) {
    return machinesByBrokerId.values().stream()
        .filter(machine -> machine.rackIndex == rackIndex)
        .toList();
  }

  private Settings createSettings(SimulatedMachine machine) {
    return new Settings(
        Map.of(
            NodeSettings.NODE_ID.key(),
            Integer.toString(machine.brokerId),
            NodeSettings.RACK.key(),
            "rack-" + machine.rackIndex,
            NodeSettings.VOTERS.key(),
            voters,
            NodeSettings.SECURITY_PROTOCOLS.key(),
            "SIMULATED:PLAINTEXT",
            NodeSettings.LISTENERS.key(),
            "SIMULATED://%1$s:%2$d,INTERNAL://%1$s:%2$d"
                .formatted(machine.host, storage.getPort())));
  }
}
