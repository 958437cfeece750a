package io.quorumlog.simulated;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a connection: the kernel's socket and the runtime's framing. */
final class SimulatedConnection implements Connection {
  private static final byte POISON = (byte) 0xDB;

  private record RetainedFrame(long endPosition, List<ByteBuf> parts) {}

  private final ArrayDeque<RetainedFrame> retainedFrames = new ArrayDeque<>(0);
  private final Simulator simulator;
  private final SimulatedMachine machine;
  private final String remoteHost;
  private final ArrayDeque<Segment> received = new ArrayDeque<>();
  private final Runnable inputCallback = this::handleInput;
  private @Nullable SimulatedConnection peer;
  private @Nullable SegmentStream output;

  /** Null on the accepting end until the connection request arrives. */
  private @Nullable SimulatedEventLoop loop;

  private @Nullable ConnectionHandler handler;
  private SimulatedProcess.@Nullable Binding binding;

  /** Null for a client's connection. */
  private @Nullable Service service;

  private boolean initiator;
  private boolean open = true;
  private boolean closeSent;
  private boolean readEnabled = true;
  private boolean inputQueued;
  private boolean writable = true;

  /** Bytes sent from this end that the peer's handler has not consumed. */
  private long unconsumedBytes;

  private long consumedBytes;

  private SimulatedConnection(Simulator simulator, SimulatedMachine machine, String remoteHost) {
    this.simulator = simulator;
    this.machine = machine;
    this.remoteHost = remoteHost;
  }

  /** Connects to {@code service}, or to a client port if it is null. */
  static Connection connect(
      SimulatedEventLoop loop,
      int nodeId,
      Endpoint endpoint,
      @Nullable Service service,
      ConnectionHandler handler) {
    Simulator simulator = loop.process.simulator;
    SimulatedMachine source = loop.process.machine;
    SimulatedConnection local = new SimulatedConnection(simulator, source, endpoint.host());
    local.handler = handler;
    local.initiator = true;
    local.attachTo(loop);
    SimulatedMachine target = simulator.getNetwork().resolveHost(endpoint.host());
    if (target == null || !loop.process.isAlive()) {
      local.failWith(CloseReason.ERROR);
      return local;
    }
    SimulatedConnection remote = new SimulatedConnection(simulator, target, source.getHost());
    local.service = service;
    remote.service = service;
    local.peer = remote;
    remote.peer = local;
    local.output = new SegmentStream(simulator, source, target, remote);
    remote.output = new SegmentStream(simulator, target, source, local);
    local.sendSegment(new Segment.Connect(nodeId, endpoint.port(), service));
    return local;
  }

  /** Returns whether this end opened the connection. */
  boolean isInitiator() {
    return initiator;
  }

  @Override
  public void sendFrame(Consumer<ByteBuf> encoder) {
    transmitFrame(encoder, /* isCopied= */ true);
  }

  @Override
  public void sendSharedFrame(List<byte[]> parts) {
    transmitFrame(output -> parts.forEach(output::writeBytes), /* isCopied= */ !isWritable());
  }

  /** Keeps {@code parts} until the peer has consumed the frame, as a socket does that is full. */
  @Override
  public void sendSharedBuffers(List<ByteBuf> parts) {
    sendFrame(output -> parts.forEach(output::writeBytes));
    retainedFrames.add(new RetainedFrame(consumedBytes + unconsumedBytes, parts));
    releaseFrames();
  }

  private void releaseFrames() {
    while (!retainedFrames.isEmpty()
        && (!open || retainedFrames.element().endPosition() <= consumedBytes)) {
      retainedFrames.remove().parts().forEach(ByteBuf::release);
    }
  }

  private void transmitFrame(Consumer<ByteBuf> encoder, boolean isCopied) {
    if (open) {
      byte[] frame = simulator.getNetwork().encodeFrame(encoder);
      machine.copiedFrameBytes += isCopied ? frame.length : 0;
      simulator.addToTrace(Arrays.hashCode(frame));
      unconsumedBytes += frame.length;
      writable &= unconsumedBytes <= simulator.getNetwork().getWriteBufferBytes();
      if (service != null) {
        simulator.getNetwork().reportSend(service, frame);
      }
      sendSegment(new Segment.Frame(frame));
    }
  }

  @Override
  public boolean isWritable() {
    return open && writable;
  }

  @Override
  public long getUnsentBytes() {
    return open ? unconsumedBytes : 0;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    if (enabled && !received.isEmpty()) {
      queueInputAndWake();
    }
  }

  @Override
  public void close() {
    release();
    sendClose(CloseReason.CLOSED_BY_PEER);
  }

  @Override
  public int getFeatureLevel() {
    return Objects.requireNonNull(loop).process.getFeatureLevel();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void probePeer(Runnable onAcknowledged) {
    sendSegment(new Segment.Probe(onAcknowledged));
  }

  @Override
  public String getRemoteHost() {
    return remoteHost;
  }

  /** Ends this end because its process died. A machine without power tells the peer nothing. */
  void abort() {
    release();
    if (output != null) {
      output.dropRandomSuffix();
    }
    if (machine.isPowered()) {
      sendClose(CloseReason.CLOSED_BY_PEER);
    }
  }

  /** Loses the segments in flight from this end and reports a reset to its handler. */
  void reset() {
    if (output != null) {
      output.dropAll();
      output = null;
    }
    failWith(CloseReason.CLOSED_BY_PEER);
  }

  /** Reports a reset to both ends, of which this one is paused. */
  void resetByWatchdog() {
    sendClose(CloseReason.CLOSED_BY_PEER);
    failWith(CloseReason.ERROR);
  }

  @Nullable Service getService() {
    return service;
  }

  void delayOutput(long durationNanos) {
    if (output != null) {
      output.delayFor(durationNanos);
    }
  }

  /** Takes a segment off the wire, as the kernel does even while the process is paused. */
  void receiveSegment(Segment segment) {
    if (!open) {
      // After a reboot, the kernel answers the segments of a forgotten connection with a reset.
      sendClose(CloseReason.CLOSED_BY_PEER);
    } else if (segment instanceof Segment.Probe(Runnable onAcknowledged)) {
      sendSegment(new Segment.ProbeAck(onAcknowledged));
    } else if (!(segment instanceof Segment.Connect request) || bindListener(request)) {
      received.add(segment);
      queueInput();
    }
  }

  void wakeLoop() {
    if (inputQueued && loop != null) {
      loop.wakeNow();
    }
  }

  private boolean bindListener(Segment.Connect request) {
    SimulatedProcess process =
        simulator.getNetwork().isRejected(remoteHost, machine)
                || (request.service() != null && !machine.acceptsNodeId(request.nodeId()))
            ? null
            : machine.getProcess();
    if (process != null) {
      binding =
          request.service() == null
              ? process.clientPorts.get(request.port())
              : process.services.get(request.service());
    }
    if (binding == null) {
      open = false;
      sendClose(
          process == null || request.service() == null
              ? CloseReason.REFUSED
              : CloseReason.CLOSED_BY_PEER);
      return false;
    }
    attachTo(binding.loop());
    return true;
  }

  private void attachTo(SimulatedEventLoop owner) {
    loop = owner;
    owner.process.connections.add(this);
  }

  private void release() {
    open = false;
    received.clear();
    releaseFrames();
    if (loop != null) {
      loop.process.connections.remove(this);
    }
  }

  private void failWith(CloseReason reason) {
    received.add(new Segment.Close(reason));
    queueInputAndWake();
  }

  private void sendClose(CloseReason reason) {
    if (!closeSent) {
      closeSent = true;
      sendSegment(new Segment.Close(reason));
    }
  }

  private void sendSegment(Segment segment) {
    if (output != null) {
      output.send(segment);
    }
  }

  private void queueInput() {
    if (!inputQueued && loop != null) {
      inputQueued = true;
      loop.addInput(inputCallback);
    }
  }

  private void queueInputAndWake() {
    queueInput();
    Objects.requireNonNull(loop).wakeLater();
  }

  private void handleInput() {
    inputQueued = false;
    while (open
        && !received.isEmpty()
        && (readEnabled || !(received.element() instanceof Segment.Frame))) {
      switch (received.remove()) {
        case Segment.Connect _ -> {
          sendSegment(new Segment.Accept());
          handler = Objects.requireNonNull(binding).acceptor().apply(this);
        }
        case Segment.Accept _ -> getHandler().handleConnect();
        case Segment.Frame(byte[] bytes) -> handleFrame(bytes);
        case Segment.Probe _ -> throw new IllegalStateException("a probe has passed the kernel");
        case Segment.ProbeAck(Runnable onAcknowledged) -> onAcknowledged.run();
        case Segment.Close(CloseReason reason) -> closeAndNotify(reason);
      }
    }
    if (open && received.peekLast() instanceof Segment.Close) {
      getHandler().handlePendingClose();
    }
    if (open && !writable && isBelowLowWatermark()) {
      writable = true;
      getHandler().handleWritable();
    }
  }

  private void handleFrame(byte[] sentBytes) {
    Objects.requireNonNull(peer).recordConsumption(sentBytes.length);
    byte[] bytes =
        service == null ? sentBytes : simulator.getNetwork().filterFrame(service, sentBytes);
    if (bytes.length - Integer.BYTES
        > (binding == null ? Network.MAX_NODE_FRAME_BYTES : binding.maxFrameBytes())) {
      closeAndNotify(CloseReason.ERROR);
      return;
    }
    // As in the real runtime, the frame does not start at index 0.
    ByteBuf frame = Unpooled.wrappedBuffer(bytes).readerIndex(Integer.BYTES);
    try {
      getHandler().handleFrame(frame);
    } catch (MalformedMessageException _) {
      simulator.countEvent("network.malformed_frame");
      closeAndNotify(CloseReason.ERROR);
    }
    // Exposes a handler that keeps the borrowed frame or a view of it.
    Arrays.fill(bytes, POISON);
    frame.release();
  }

  private void recordConsumption(int sizeBytes) {
    unconsumedBytes -= sizeBytes;
    consumedBytes += sizeBytes;
    releaseFrames();
    if (open && !writable && isBelowLowWatermark()) {
      queueInputAndWake();
    }
  }

  private boolean isBelowLowWatermark() {
    return unconsumedBytes <= simulator.getNetwork().getWriteBufferBytes() / 2;
  }

  private void closeAndNotify(CloseReason reason) {
    if (open) {
      close();
      getHandler().handleClose(reason);
    }
  }

  private ConnectionHandler getHandler() {
    return Objects.requireNonNull(handler);
  }
}
