package io.quorumlog.simulated;

import io.quorumlog.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs any number of simulated machines on the calling thread. Nothing executes outside {@link
 * #runFor}, {@link #runUntil} and {@link #waitUntil}, so a test may call into production objects
 * between them.
 *
 * {@snippet :
 * var simulator = new Simulator(seed);
 * SimulatedMachine machine = simulator.addMachine("broker-1");
 * Node node = machine.start(runtime -> BrokerNode.start(runtime, settings));
 * simulator.waitUntil("the broker is registered", () -> isRegistered(1));
 * machine.losePower();
 * }
 */
public final class Simulator {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private final long seed;
  private final SplittableRandom random;
  private final EventQueue queue = new EventQueue();
  private final SimulatedNetwork network;
  private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
  private final List<Runnable> invariantChecks = new ArrayList<>();

  /** The machines whose code has run since the last checks. */
  private final List<SimulatedMachine> uncheckedMachines = new ArrayList<>();

  private final Map<String, Long> eventCounts = new HashMap<>();
  private final List<Consumer<String>> eventListeners = new ArrayList<>();
  private final List<Halt> halts = new ArrayList<>();
  private Predicate<Halt> haltFilter = _ -> false;
  private int checkedHaltCount;
  private boolean hasAdjustedClock;
  private long traceHash;
  private long stepCount;
  private @Nullable SimulatedMachine currentMachine;

  public Simulator(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(queue, random.split(), machines);
  }

  /**
   * Adds a powered machine with an empty disk and no process. Endpoints are routed by {@code host}.
   */
  public SimulatedMachine addMachine(String host) {
    if (machines.containsKey(host)) {
      throw new IllegalArgumentException("a machine with host=" + host + " exists already");
    }
    SimulatedMachine machine = new SimulatedMachine(this, host, machines.size(), random.split());
    machines.put(host, machine);
    return machine;
  }

  public List<SimulatedMachine> getMachines() {
    return List.copyOf(machines.values());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the true time since the start of the run. Each machine's clock differs from it. */
  public long getNanos() {
    return queue.getNanos();
  }

  /** Returns an independent random source that is determined by the seed. */
  public RandomGenerator createRandom() {
    return random.split();
  }

  /** Runs {@code action} after {@code delay}, outside any machine. */
  public void schedule(Duration delay, Runnable action) {
    queue.schedule(delay.toNanos(), action);
  }

  /** Runs {@code check} after every event. An exception from it fails the run. */
  public void addInvariantCheck(Runnable check) {
    invariantChecks.add(check);
  }

  /** Lets halts that match {@code filter} pass. Every other halt fails the run. */
  public void allowHalts(Predicate<Halt> filter) {
    haltFilter = haltFilter.or(filter);
  }

  public List<Halt> getHalts() {
    return List.copyOf(halts);
  }

  public void runFor(Duration duration) {
    runUntil(duration, () -> false);
  }

  /** Runs until {@code condition} holds, and fails after 60 simulated seconds. */
  public void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, DEFAULT_TIMEOUT, condition);
  }

  /** Runs until {@code condition} holds, and fails after {@code timeout}. */
  public void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    if (!runUntil(timeout, condition)) {
      throw createFailure(
          "timed out after %d ms waiting until %s".formatted(timeout.toMillis(), description),
          null);
    }
  }

  /**
   * Runs until {@code condition} holds or {@code timeout} has passed, and returns whether it holds.
   */
  public boolean runUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = queue.getNanos() + timeout.toNanos();
    checkHalts();
    while (!condition.getAsBoolean()) {
      Runnable action = queue.pollAction(deadlineNanos);
      if (action == null) {
        return condition.getAsBoolean();
      }
      runStep(action);
    }
    return true;
  }

  /** Returns an error that names the seed and the simulated time. */
  public SimulationFailure createFailure(String message, @Nullable Throwable cause) {
    return new SimulationFailure(
        "seed %d at %.6f s: %s".formatted(seed, getNanos() / 1e9, message), cause);
  }

  /** Counts one occurrence of {@code eventName}, as {@link NodeRuntime#countEvent} does. */
  public void countEvent(String eventName) {
    eventCounts.merge(eventName, 1L, Long::sum);
    for (int index = 0; index < eventListeners.size(); index++) {
      eventListeners.get(index).accept(eventName);
    }
  }

  /**
   * Calls {@code listener} with the name of each counted event, while {@link #getCurrentMachine} is
   * the machine that counts it.
   */
  public void addEventListener(Consumer<String> listener) {
    eventListeners.add(listener);
  }

  public long getEventCount(String eventName) {
    return eventCounts.getOrDefault(eventName, 0L);
  }

  public NavigableMap<String, Long> getEventCounts() {
    return new TreeMap<>(eventCounts);
  }

  /** Returns a hash of the time of every event and the contents of every frame so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Returns the number of events executed so far. */
  public long getStepCount() {
    return stepCount;
  }

  /** Returns the machine whose code is executing, for log messages. */
  public @Nullable SimulatedMachine getCurrentMachine() {
    return currentMachine;
  }

  void setCurrentMachine(@Nullable SimulatedMachine machine) {
    currentMachine = machine;
    if (machine != null && !uncheckedMachines.contains(machine)) {
      uncheckedMachines.add(machine);
    }
  }

  /** Returns whether any machine's clock has jumped or changed its rate. */
  public boolean hasAdjustedClock() {
    return hasAdjustedClock;
  }

  void recordClockAdjustment() {
    hasAdjustedClock = true;
  }

  EventQueue getQueue() {
    return queue;
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 29) * 0x9E3779B97F4A7C15L;
  }

  void recordHalt(SimulatedMachine machine, Throwable cause) {
    halts.add(new Halt(machine, getNanos(), cause));
  }

  private void runStep(Runnable action) {
    stepCount++;
    addToTrace(queue.getNanos());
    try {
      action.run();
      checkHalts();
      runMachineChecks();
      for (int index = 0; index < invariantChecks.size(); index++) {
        invariantChecks.get(index).run();
      }
    } catch (SimulationFailure failure) {
      throw failure;
    } catch (RuntimeException | AssertionError e) {
      throw createFailure(e.toString(), e);
    }
  }

  private void runMachineChecks() {
    while (!uncheckedMachines.isEmpty()) {
      uncheckedMachines.removeLast().runChecks();
    }
  }

  private void checkHalts() {
    while (checkedHaltCount < halts.size()) {
      Halt halt = halts.get(checkedHaltCount++);
      if (!haltFilter.test(halt)) {
        throw createFailure("%s halted: %s".formatted(halt.machine(), halt.cause()), halt.cause());
      }
    }
  }
}
