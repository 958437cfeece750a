package io.quorumlog.simulated;

import java.util.ArrayDeque;

/**
 * One direction of a connection: the segments in flight, which arrive in order. Running it delivers
 * those that are due.
 */
final class SegmentStream implements Runnable {
  private record Transmission(long arrivalNanos, Segment segment) {}

  private final SimulatedNetwork network;
  private final EventQueue queue;
  private final SimulatedMachine source;
  private final SimulatedMachine target;
  private final SimulatedConnection receiver;
  private final ArrayDeque<Transmission> inFlight = new ArrayDeque<>();
  private long lastSendNanos = -1;
  private long lastArrivalNanos;

  /** Whether a delivery is scheduled or the network holds this stream. */
  private boolean active;

  SegmentStream(
      Simulator simulator,
      SimulatedMachine source,
      SimulatedMachine target,
      SimulatedConnection receiver) {
    this.network = simulator.getNetwork();
    this.queue = simulator.getQueue();
    this.source = source;
    this.target = target;
    this.receiver = receiver;
  }

  void send(Segment segment) {
    long nowNanos = queue.getNanos();
    // The segments of one loop iteration leave in one system call and arrive together.
    if (nowNanos != lastSendNanos) {
      lastSendNanos = nowNanos;
      lastArrivalNanos =
          Math.max(
              lastArrivalNanos, nowNanos + network.drawDelayNanos() + source.getSendDelayNanos());
    }
    inFlight.add(new Transmission(lastArrivalNanos, segment));
    scheduleDelivery();
  }

  /** Holds back what is sent from now on until {@code durationNanos} have passed. */
  void delayFor(long durationNanos) {
    lastArrivalNanos = Math.max(lastArrivalNanos, queue.getNanos() + durationNanos);
  }

  void dropAll() {
    inFlight.clear();
  }

  /** Drops the segments that a dying sender had not yet put on the wire. */
  void dropRandomSuffix() {
    for (int count = network.getRandom().nextInt(inFlight.size() + 1); count > 0; count--) {
      inFlight.removeLast();
    }
  }

  /** TCP's handshake needs both directions, so a new connection waits for the reverse one too. */
  boolean isReachable() {
    Transmission next = inFlight.peek();
    return network.isReachable(source, target)
        && !(next != null
            && next.segment instanceof Segment.Connect
            && network.isBlocked(/* source= */ target, /* target= */ source));
  }

  @Override
  public void run() {
    if (!inFlight.isEmpty() && !isReachable()) {
      network.holdStream(this);
      return;
    }
    while (!inFlight.isEmpty() && inFlight.element().arrivalNanos <= queue.getNanos()) {
      receiver.receiveSegment(inFlight.remove().segment);
    }
    active = false;
    scheduleDelivery();
    receiver.wakeLoop();
  }

  private void scheduleDelivery() {
    if (!active && !inFlight.isEmpty()) {
      active = true;
      queue.schedule(inFlight.element().arrivalNanos - queue.getNanos(), this);
    }
  }
}
