package io.quorumlog.replication.link;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.WriteStage;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.replication.tick.TickClock;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.Connection;
import io.quorumlog.storage.RemoteSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live connection to one incarnation of a peer, which carries both brokers' batches and
 * acknowledgements.
 *
 * <pre>
 * frame = flags (int8), {@link TickClock} (varint), acknowledged sequence (varint),
 *         synced WAL position (varint), control count (varint),
 *         {@link ControlMessage}*, {@link AppendEntry}* up to the end of the frame
 * </pre>
 *
 * <p>The frames with {@link #ACK_REQUESTED} are numbered from 1 in each direction, and one
 * acknowledgement covers all of them up to its sequence.
 */
public final class PeerLink {
  public static final int ACK_REQUESTED = 1;

  /** The acknowledgement must wait until the receiver's WAL is synced up to this frame. */
  public static final int SYNC_REQUESTED = 2;

  /**
   * The sender has no acknowledgement yet, but since its previous frame it has received part of a
   * large frame, or completed a sync while frames wait for a later one.
   */
  private static final int PROGRESS_REPORTED = 4;

  /** The sender reaches a controller quorum. */
  private static final int QUORUM_REACHABLE = 8;

  /** Three bits hold the sender's {@link FlushScheduler#getPressureGrade}. */
  private static final int PRESSURE_SHIFT = 4;

  private static final int ALL_FLAGS =
      ACK_REQUESTED | SYNC_REQUESTED | PROGRESS_REPORTED | QUORUM_REACHABLE | 7 << PRESSURE_SHIFT;

  private final ReplicationEnvironment environment;
  private final FlushScheduler scheduler;
  private final TickClock tickClock;
  private final LinkListener listener;
  private final Peer peer;
  private final Connection connection;
  private final long peerBrokerEpoch;
  private final PushStream pushStream;
  private final ReceiveStream receiveStream;
  private final SnapshotTransfers snapshotTransfers;

  private final AckQueue acks;

  /**
   * Emptied by every frame, whatever the window, so it holds the messages of one loop iteration.
   */
  private final List<ControlMessage> unsentControls = new ArrayList<>();

  private final Consumer<CompositeOutput> frameWriter = this::writeFrame;
  private final Consumer<ByteBuf> headerWriter = this::writeHeader;
  private final Runnable tickTask = this::handleTick;
  private @Nullable BacklogChannel backlogChannel;
  private boolean tickRequested;
  private boolean flushNeeded;
  private boolean hasUnreportedProgress;
  private long lastCountedTickNanos;
  private long lastSendNanos;
  private GroupCapacity peerGroupCapacity = GroupCapacity.AVAILABLE;
  private GroupCapacity reportedGroupCapacity = GroupCapacity.AVAILABLE;
  private long peerWalPosition;
  private int peerPressureGrade;

  private ControlMessage.TransactionCapacity peerCapacity =
      new ControlMessage.TransactionCapacity(true, 0);
  private ControlMessage.TransactionCapacity reportedCapacity = peerCapacity;
  private boolean isPeerDiskNearlyFull;
  private boolean hasReportedFullDisk;

  PeerLink(
      ReplicationEnvironment environment,
      FlushScheduler scheduler,
      TickClock tickClock,
      LinkListener listener,
      Peer peer,
      Connection connection,
      long peerBrokerEpoch) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.tickClock = tickClock;
    this.listener = listener;
    this.peer = peer;
    this.connection = connection;
    this.peerBrokerEpoch = peerBrokerEpoch;
    this.acks = new AckQueue(environment, scheduler);
    this.pushStream = new PushStream(environment, this);
    this.receiveStream = new ReceiveStream(environment.runtime(), listener, this);
    this.snapshotTransfers = new SnapshotTransfers(environment, this);

    this.lastSendNanos = environment.clock().getNanos();
  }

  public Peer getPeer() {
    return peer;
  }

  public long getPeerBrokerEpoch() {
    return peerBrokerEpoch;
  }

  /** Returns a WAL position up to which the peer had synced everything that it has acknowledged. */
  public long getPeerWalPosition() {
    return peerWalPosition;
  }

  public PushStream getPushStream() {
    return pushStream;
  }

  public ReceiveStream getReceiveStream() {
    return receiveStream;
  }

  public SnapshotTransfers getSnapshotTransfers() {
    return snapshotTransfers;
  }

  /** Returns the sequence of the last frame whose entries have all been handled. */
  public long getReceivedSequence() {
    return acks.getReceivedSequence();
  }

  void recordAckLatency(long latencyNanos) {
    scheduler.recordStage(WriteStage.REPLICATION, latencyNanos);
    peer.recordAckLatency(latencyNanos);
    if (mayLengthenTick()) {
      scheduler.recordAckLatency(latencyNanos);
      peer.recordLiveLatency(latencyNanos);
    }
  }

  int getPeerPressureGrade() {
    return mayLengthenTick() ? peerPressureGrade : 0;
  }

  /** Writes do not wait for a cold or slow peer, so it must not delay them through the tick. */
  private boolean mayLengthenTick() {
    return !peer.isWarmingUp() && !peer.isSlow();
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  /** Returns the live and catch-up bytes that the peer has not acknowledged. */
  public long getUnackedBytes() {
    return pushStream.getUnackedBytes() + getBacklogBytes();
  }

  /** Returns the catch-up bytes that the peer has not acknowledged. */
  long getBacklogBytes() {
    return backlogChannel == null ? 0 : backlogChannel.getUnackedBytes();
  }

  /** Attaches {@code channel} for the rest of the life of this link. */
  public void attachBacklogChannel(BacklogChannel channel) {
    backlogChannel = channel;
  }

  /**
   * Sends {@code message} after the current task, without waiting for the tick: a failover depends
   * on it.
   */
  public void sendControl(ControlMessage message) {
    if (!connection.isOpen()) {
      return;
    }
    if (unsentControls.isEmpty()) {
      environment.loop().execute(this::flushIfNeeded);
    }
    unsentControls.add(message);
    flushNeeded = true;
  }

  public GroupCapacity getPeerGroupCapacity() {
    return peerGroupCapacity;
  }

  private void reportGroupCapacity() {
    GroupCapacity capacity = environment.groupCapacity().get();
    if (capacity != reportedGroupCapacity
        && connection.getFeatureLevel() >= FeatureLevels.REPORTS_GROUP_CAPACITY) {
      reportedGroupCapacity = capacity;
      sendControl(new ControlMessage.GroupCapacityChange(capacity));
    }
  }

  public boolean isPeerAcceptingTransactions() {
    return peerCapacity.isAccepting();
  }

  public int getPeerTransactionLoadPercent() {
    return peerCapacity.loadPercent();
  }

  private void reportTransactionCapacity() {
    int loadPercent = environment.store().getTransactionLoadPercent();
    var capacity =
        new ControlMessage.TransactionCapacity(
            environment.store().isAcceptingTransactions(), loadPercent < 100 ? 0 : loadPercent);
    if (!capacity.equals(reportedCapacity)
        && connection.getFeatureLevel() >= FeatureLevels.REPORTS_TRANSACTION_CAPACITY) {
      reportedCapacity = capacity;
      sendControl(capacity);
    }
  }

  boolean isPeerDiskNearlyFull() {
    return isPeerDiskNearlyFull;
  }

  /** The peer's heartbeats pass it on, because this broker's may reach no controller. */
  private void reportDiskSpace() {
    if (environment.store().isDiskNearlyFull() != hasReportedFullDisk
        && connection.getFeatureLevel() >= FeatureLevels.RELAYS_FULL_DISKS) {
      hasReportedFullDisk = !hasReportedFullDisk;
      sendControl(new ControlMessage.DiskSpace(hasReportedFullDisk));
    }
  }

  public void sendRemoteSummary(long sessionId, RemoteSummary summary) {
    if (connection.getFeatureLevel() >= FeatureLevels.REMOTE_SUMMARIES) {
      sendControl(new ControlMessage.RemoteNotice(sessionId, summary));
    }
  }

  public void sendClock() {
    sendControl(new ControlMessage.Clock(environment.loop().getWallClockMillis()));
  }

  /** Sends the pending control messages in this task, instead of after the queued ones. */
  void flushControls() {
    if (!unsentControls.isEmpty()) {
      flushIfNeeded();
    }
  }

  public void requestFlush() {
    flushNeeded = true;
    if (!tickRequested) {
      tickRequested = true;
      scheduler.enqueueFlush(tickTask);
    }
  }

  /** Continues a flush that the window has interrupted, without waiting for another tick. */
  void resumeFlush() {
    flushNeeded = true;
    environment.loop().execute(this::flushIfNeeded);
  }

  private void handleTick() {
    tickRequested = false;
    flushIfNeeded();
  }

  public void handleSync() {
    hasUnreportedProgress |= !acks.isEmpty();
    sendAckIfSynced();
    snapshotTransfers.sendAckIfAccepting();
    if (backlogChannel != null) {
      backlogChannel.handleSync();
    }
  }

  public void handleFrame(ByteBuf frame) {
    MessageLevels.readLevel(frame);
    int flags = frame.isReadable() ? frame.readByte() : -1;
    if ((flags & ~ALL_FLAGS) != 0) {
      throw new MalformedMessageException("replication frame has flags=" + flags);
    }
    long clockNanos = Varints.readLong(frame);
    long ackedSequence = Varints.readLong(frame);
    long walPosition = Varints.readLong(frame);
    List<ControlMessage> controls = new ArrayList<>();
    for (int remaining = Varints.readLength(frame); remaining > 0; remaining--) {
      controls.add(ControlMessage.CODEC.decode(frame));
    }
    // No part of a frame takes effect unless all of it can be decoded.
    receiveStream.checkEntries(frame);
    peerPressureGrade = flags >> PRESSURE_SHIFT;
    tickClock.advanceTo(clockNanos);
    peerWalPosition = walPosition;
    controls.forEach(this::dispatchControl);
    while (frame.isReadable()) {
      receiveStream.handleEntry(frame);
    }
    if ((flags & ACK_REQUESTED) != 0) {
      peer.getHealth().recordRequest();
      boolean needsSync = (flags & SYNC_REQUESTED) != 0;
      acks.addFrame(needsSync);
      if (needsSync) {
        lastCountedTickNanos = scheduler.handlePeerFrame(lastCountedTickNanos);
      }
      sendAckIfSynced();
    }
    // After the control messages, which may exclude sessions from this acknowledgement.
    pushStream.handleAck(ackedSequence);
    if ((flags & PROGRESS_REPORTED) != 0) {
      pushStream.recordProgress();
    }
    peer.getHealth().recordQuorumReport((flags & QUORUM_REACHABLE) != 0);
    peer.getHealth().recordFrame();
    listener.handleFrame(peer);
  }

  /** A large frame is arriving, which holds back the peer's acknowledgements and keep-alives. */
  void handleIncompleteFrame() {
    hasUnreportedProgress = true;
    peer.getHealth().recordFrame();
  }

  /**
   * Sends the high watermarks that found no frame to share, or else a keep-alive frame when it is
   * due.
   */
  public void checkTimeouts() {
    reportDiskSpace();
    snapshotTransfers.sendAckIfAccepting();
    reportTransactionCapacity();
    reportGroupCapacity();
    // The interval is rounded to the nearest run of the monitor.
    long keepAliveNanos =
        peer.getHealth().getKeepAliveIntervalNanos()
            - environment.config().getMonitorIntervalNanos() / 2;
    flushNeeded |=
        pushStream.hasSendableEntries()
            || environment.clock().hasElapsed(lastSendNanos, keepAliveNanos);
    if (!tickRequested) {
      flushIfNeeded();
    }
    if (backlogChannel != null) {
      backlogChannel.checkTimeouts();
    }
  }

  public void close() {
    connection.close();
    if (backlogChannel != null) {
      backlogChannel.close();
    }
    receiveStream.close();
  }

  private void dispatchControl(ControlMessage message) {
    switch (message) {
      case ControlMessage.Open open -> receiveStream.handleOpen(open);
      case ControlMessage.Probe probe -> receiveStream.handleProbe(probe);
      case ControlMessage.Start start -> receiveStream.handleStart(start);
      case ControlMessage.RemoteNotice notice -> receiveStream.handleRemoteNotice(notice);
      case ControlMessage.Clock clock -> listener.handleClock(peer, clock);
      case ControlMessage.SnapshotData data -> {
        receiveStream.handleSnapshotData(data);
        snapshotTransfers.recordReceipt(data);
      }
      case ControlMessage.SnapshotAck ack -> snapshotTransfers.handleAck(ack);
      case ControlMessage.DiskSpace space -> isPeerDiskNearlyFull = space.isNearlyFull();
      case ControlMessage.ReadRange request -> listener.handleReadRange(this, request);
      case ControlMessage.RangeData data -> listener.handleRangeData(peer, data);
      case ControlMessage.CompactionQuery query -> listener.handleCompactionQuery(this, query);
      case ControlMessage.CompactionAck ack -> listener.handleCompactionAck(peer, ack);
      case ControlMessage.TransactionCapacity capacity -> peerCapacity = capacity;
      case ControlMessage.ShutdownNotice _ -> peer.handleShutdownNotice();
      case ControlMessage.GroupCapacityChange change -> peerGroupCapacity = change.capacity();
      case ControlMessage.FencingNotice notice -> peer.handleFencingNotice(notice);
      case ControlMessage.DeletionNotice notice -> listener.handleDeletionNotice(notice);
      case ControlMessage.Cancel cancel -> receiveStream.handleCancel(cancel);
      case ControlMessage.Position position -> pushStream.handlePosition(position);
      case ControlMessage.Accept accept -> pushStream.handleAccept(accept);
      case ControlMessage.ReaderNotice notice -> pushStream.handleReaderNotice(notice);
      case ControlMessage.Close close -> pushStream.handleClose(close);
    }
  }

  private void flushIfNeeded() {
    while (flushNeeded && connection.isOpen()) {
      connection.sendCompositeFrame(frameWriter);
      lastSendNanos = environment.clock().getNanos();
      flushNeeded = !unsentControls.isEmpty() || pushStream.hasSendableEntries();
    }
  }

  /** The frame has no entries, because they would make the peer sync again in this tick. */
  private void sendAckIfSynced() {
    if (acks.advanceSyncedSequence()) {
      connection.sendFrame(headerWriter);
      lastSendNanos = environment.clock().getNanos();
    }
  }

  private void writeFrame(CompositeOutput frame) {
    ByteBuf output = frame.getBuffer();
    int flagsIndex = output.writerIndex() + Byte.BYTES;
    writeHeader(output);
    int flags = pushStream.writeEntries(frame);
    output.setByte(flagsIndex, output.getByte(flagsIndex) | flags);
    if ((flags & ACK_REQUESTED) != 0) {
      peer.getHealth().recordRequest();
    }
  }

  private void writeHeader(ByteBuf output) {
    int level = connection.getFeatureLevel();
    MessageLevels.writeLevel(output, level);
    int pressureGrade =
        level < FeatureLevels.REPORTS_CPU_PRESSURE ? 0 : scheduler.getPressureGrade();
    output.writeByte(
        (pressureGrade << PRESSURE_SHIFT)
            | (hasUnreportedProgress ? PROGRESS_REPORTED : 0)
            | (environment.session().isQuorumReachable() ? QUORUM_REACHABLE : 0));
    hasUnreportedProgress = false;
    Varints.writeLong(output, tickClock.getNanos());
    Varints.writeLong(output, acks.getSyncedSequence());
    Varints.writeLong(output, environment.store().getSyncedPosition());
    Varints.writeLong(output, unsentControls.size());
    for (int index = 0; index < unsentControls.size(); index++) {
      ControlMessage.CODEC.encodeMessage(unsentControls.get(index), level, output);
    }
    unsentControls.clear();
  }
}
