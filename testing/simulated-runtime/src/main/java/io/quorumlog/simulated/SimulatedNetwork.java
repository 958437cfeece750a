package io.quorumlog.simulated;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines, with the failure modes of TCP. A blocked link holds what is sent over
 * it and delivers it late and in order once it is unblocked. Frames are lost only when their
 * connection breaks.
 */
public final class SimulatedNetwork {
  private final EventQueue queue;
  private final RandomGenerator random;
  private final Map<String, SimulatedMachine> machines;
  private final Map<String, SimulatedMachine> dnsOverrides = new HashMap<>();
  private final BitSet blockedLinks = new BitSet();
  private final BitSet rejectedLinks = new BitSet();
  private final List<SegmentStream> heldStreams = new ArrayList<>();
  private long minDelayNanos = 50_000;
  private long maxDelayNanos = 250_000;
  private double delaySpikeProbability;
  private long maxDelaySpikeNanos;
  private long maxRetransmissionDelayNanos = 20_000_000;
  private int writeBufferBytes = 1 << 20;
  private BiFunction<Service, byte[], byte[]> frameFilter = (_, frame) -> frame;
  private BiConsumer<Service, byte[]> sendListener = (_, _) -> {};

  /** The buffer into which frames are encoded, or null while an encoder uses it. */
  private @Nullable ByteBuf idleEncodingBuffer;

  SimulatedNetwork(
      EventQueue queue, RandomGenerator random, Map<String, SimulatedMachine> machines) {
    this.queue = queue;
    this.random = random;
    this.machines = machines;
  }

  /** Sets the range of the one-way delay. The default is 50 to 250 microseconds. */
  public void setDelay(Duration minDelay, Duration maxDelay) {
    minDelayNanos = minDelay.toNanos();
    maxDelayNanos = maxDelay.toNanos();
  }

  /**
   * Delays a segment, and those behind it, by up to {@code maxSpike} with {@code probability}, as a
   * lost packet does.
   */
  public void setDelaySpikes(double probability, Duration maxSpike) {
    delaySpikeProbability = probability;
    maxDelaySpikeNanos = maxSpike.toNanos();
  }

  /**
   * Sets how long after an unblocking a held segment may take to be retransmitted. The default is
   * 20 ms.
   */
  public void setMaxRetransmissionDelay(Duration maxDelay) {
    maxRetransmissionDelayNanos = maxDelay.toNanos();
  }

  public Duration getMaxRetransmissionDelay() {
    return Duration.ofNanos(maxRetransmissionDelayNanos);
  }

  /**
   * Sets how many bytes a peer may leave unread before {@link Connection#isWritable} is false. The
   * default is 1 MiB.
   */
  public void setWriteBufferBytes(int sizeBytes) {
    writeBufferBytes = sizeBytes;
  }

  /**
   * Replaces each node-to-node frame with the result of {@code filter}, just before its handler
   * runs. Both start with a four-byte placeholder for the length prefix.
   */
  public void setFrameFilter(BiFunction<Service, byte[], byte[]> filter) {
    frameFilter = filter;
  }

  /**
   * Passes each node-to-node frame to {@code listener} as it is sent, in the format of {@link
   * #setFrameFilter}.
   */
  public void addSendListener(BiConsumer<Service, byte[]> listener) {
    sendListener = sendListener.andThen(listener);
  }

  /** Blocks one direction. */
  public void block(SimulatedMachine source, SimulatedMachine target) {
    blockedLinks.set(getLinkIndex(source, target));
  }

  /** Unblocks one direction. */
  public void unblock(SimulatedMachine source, SimulatedMachine target) {
    blockedLinks.clear(getLinkIndex(source, target));
    retransmitHeldSegments();
  }

  /**
   * Blocks both directions between every machine of {@code left} and every other machine of {@code
   * right}.
   */
  public void partition(Collection<SimulatedMachine> left, Collection<SimulatedMachine> right) {
    for (SimulatedMachine first : left) {
      for (SimulatedMachine second : right) {
        if (!first.equals(second)) {
          block(first, second);
          block(second, first);
        }
      }
    }
  }

  /** Blocks both directions between {@code machine} and every other existing machine. */
  public void isolate(SimulatedMachine machine) {
    partition(List.of(machine), machines.values());
  }

  /**
   * Resets the connections between every machine of {@code left} and every other machine of {@code
   * right}, and refuses new ones, as a firewall's REJECT rule does.
   */
  public void reject(Collection<SimulatedMachine> left, Collection<SimulatedMachine> right) {
    setRejected(left, right, true);
  }

  /** Undoes {@link #reject}. */
  public void stopRejecting(Collection<SimulatedMachine> left, Collection<SimulatedMachine> right) {
    setRejected(left, right, false);
  }

  /** Returns whether the link is neither rejected nor blocked in either direction. */
  public boolean isLinkUp(SimulatedMachine first, SimulatedMachine second) {
    return !rejectedLinks.get(getLinkIndex(first, second))
        && !blockedLinks.get(getLinkIndex(first, second))
        && !blockedLinks.get(getLinkIndex(second, first));
  }

  /** Unblocks every link, and ends every rejection. */
  public void heal() {
    blockedLinks.clear();
    rejectedLinks.clear();
    retransmitHeldSegments();
  }

  /**
   * Breaks every connection between the two machines. Frames in flight are lost, and both ends are
   * told at once.
   */
  public void resetConnections(SimulatedMachine first, SimulatedMachine second) {
    listConnections(first, second).forEach(SimulatedConnection::reset);
    listConnections(second, first).forEach(SimulatedConnection::reset);
  }

  /**
   * Holds back for {@code duration} what {@code source} sends to {@code target} on their existing
   * connections. New connections work, so a request that is repeated on one overtakes its first
   * copy.
   */
  public void delayConnections(
      SimulatedMachine source, SimulatedMachine target, Duration duration) {
    listConnections(source, target)
        .forEach(connection -> connection.delayOutput(duration.toNanos()));
  }

  /**
   * Like {@link #delayConnections}, but only on the connections that {@code initiator}, which is
   * one of the two machines, has opened.
   */
  public void delayConnectionsOpenedBy(
      SimulatedMachine initiator,
      SimulatedMachine source,
      SimulatedMachine target,
      Duration duration) {
    listConnections(source, target).stream()
        .filter(connection -> connection.isInitiator() == source.equals(initiator))
        .forEach(connection -> connection.delayOutput(duration.toNanos()));
  }

  /** Like {@link #delayConnections}, for the connections of {@code service} alone. */
  public void delayService(
      SimulatedMachine source, SimulatedMachine target, Service service, Duration duration) {
    listConnections(source, target).stream()
        .filter(connection -> connection.getService() == service)
        .forEach(connection -> connection.delayOutput(duration.toNanos()));
  }

  /** Leads new connections for the host name of {@code machine} to {@code target}. */
  public void setDnsRecord(SimulatedMachine machine, SimulatedMachine target) {
    dnsOverrides.put(machine.getHost(), target);
  }

  @Nullable SimulatedMachine resolveHost(String host) {
    return dnsOverrides.getOrDefault(host, findMachine(host));
  }

  @Nullable SimulatedMachine findMachine(String host) {
    return machines.get(host);
  }

  boolean isReachable(SimulatedMachine source, SimulatedMachine target) {
    return target.isPowered() && !blockedLinks.get(getLinkIndex(source, target));
  }

  boolean isBlocked(SimulatedMachine source, SimulatedMachine target) {
    return blockedLinks.get(getLinkIndex(source, target));
  }

  boolean isRejected(String sourceHost, SimulatedMachine target) {
    return rejectedLinks.get(getLinkIndex(Objects.requireNonNull(findMachine(sourceHost)), target));
  }

  void reportSend(Service service, byte[] frame) {
    sendListener.accept(service, frame);
  }

  byte[] filterFrame(Service service, byte[] frame) {
    return frameFilter.apply(service, frame);
  }

  int getWriteBufferBytes() {
    return writeBufferBytes;
  }

  RandomGenerator getRandom() {
    return random;
  }

  long drawDelayNanos() {
    long delayNanos = random.nextLong(minDelayNanos, maxDelayNanos + 1);
    if (delaySpikeProbability > 0 && random.nextDouble() < delaySpikeProbability) {
      delayNanos += random.nextLong(maxDelaySpikeNanos + 1);
    }
    return delayNanos;
  }

  /** Returns a length prefix followed by what {@code encoder} writes. */
  byte[] encodeFrame(Consumer<ByteBuf> encoder) {
    ByteBuf buffer = idleEncodingBuffer != null ? idleEncodingBuffer : Unpooled.buffer();
    idleEncodingBuffer = null;
    encoder.accept(buffer.clear().writeInt(0));
    byte[] frame = ByteBufUtil.getBytes(buffer, 0, buffer.writerIndex());
    idleEncodingBuffer = buffer;
    return frame;
  }

  void holdStream(SegmentStream stream) {
    heldStreams.add(stream);
  }

  void retransmitHeldSegments() {
    heldStreams.removeIf(
        stream -> {
          if (!stream.isReachable()) {
            return false;
          }
          queue.schedule(random.nextLong(maxRetransmissionDelayNanos + 1), stream);
          return true;
        });
  }

  private void setRejected(
      Collection<SimulatedMachine> left, Collection<SimulatedMachine> right, boolean isRejected) {
    for (SimulatedMachine first : left) {
      for (SimulatedMachine second : right) {
        if (!first.equals(second)) {
          rejectedLinks.set(getLinkIndex(first, second), isRejected);
          rejectedLinks.set(getLinkIndex(second, first), isRejected);
          if (isRejected) {
            resetConnections(first, second);
          }
        }
      }
    }
  }

  private static List<SimulatedConnection> listConnections(
      SimulatedMachine local, SimulatedMachine remote) {
    SimulatedProcess process = local.getProcess();
    return process == null
        ? List.of()
        : process.connections.stream()
            .filter(connection -> connection.getRemoteHost().equals(remote.getHost()))
            .toList();
  }

  /** Szudzik's pairing function, which stays dense as machines are added. */
  private static int getLinkIndex(SimulatedMachine source, SimulatedMachine target) {
    int row = source.getIndex();
    int column = target.getIndex();
    return row >= column ? row * row + row + column : column * column + row;
  }
}
