package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Makes the requests of one connection take effect in their order. A request starts once all
 * earlier ones are complete, or have its API and {@linkplain RequestContext#allowPipelining allow
 * pipelining}. Until then, a copy of its frame waits here.
 */
final class RequestOrder {
  /** Reading continues up to this size, so that the broker sees when the client disconnects. */
  private static final int MAX_WAITING_BYTES = 64 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 64;
  private static final short NO_API_KEY = -1;

  private final ArrayDeque<ByteBuf> waitingFrames = new ArrayDeque<>(0);
  private long waitingBytes;
  private short runningApiKeyId = NO_API_KEY;
  private int runningCount;

  /** How many of the running requests allow pipelining. */
  private int pipelinedCount;

  static short getApiKeyId(ByteBuf frame) {
    return frame.readableBytes() < Short.BYTES ? NO_API_KEY : frame.getShort(frame.readerIndex());
  }

  /** Returns -1 if the header is truncated. */
  static short getApiVersion(ByteBuf frame) {
    return frame.readableBytes() < 2 * Short.BYTES
        ? -1
        : frame.getShort(frame.readerIndex() + Short.BYTES);
  }

  /** See {@link RequestContext#setLeaderQueryListener}. */
  static boolean isLeaderQuery(ByteBuf frame) {
    short apiKeyId = getApiKeyId(frame);
    return apiKeyId == ApiKeys.OFFSET_FOR_LEADER_EPOCH.id
        || apiKeyId == ApiKeys.METADATA.id
        || apiKeyId == ApiKeys.FIND_COORDINATOR.id;
  }

  boolean hasWaitingLeaderQuery() {
    return !waitingFrames.isEmpty() && waitingFrames.stream().anyMatch(RequestOrder::isLeaderQuery);
  }

  boolean hasWaitingLeaveGroup() {
    return waitingFrames.stream().anyMatch(frame -> getApiKeyId(frame) == ApiKeys.LEAVE_GROUP.id);
  }

  /** Returns whether the request in {@code frame}, which has just arrived, may start now. */
  boolean canStartNow(ByteBuf frame) {
    return waitingFrames.isEmpty() && permitsStart(frame);
  }

  /** Keeps a copy of {@code frame}. */
  void deferFrame(ByteBuf frame) {
    waitingBytes += frame.readableBytes() + FRAME_OVERHEAD_BYTES;
    waitingFrames.addLast(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)));
  }

  boolean hasStartableFrame() {
    return !waitingFrames.isEmpty() && permitsStart(waitingFrames.getFirst());
  }

  /** Requires {@link #hasStartableFrame}. */
  ByteBuf peekFrame() {
    return waitingFrames.getFirst();
  }

  /** Requires {@link #hasStartableFrame}. */
  ByteBuf removeFrame() {
    waitingBytes -= waitingFrames.getFirst().readableBytes() + FRAME_OVERHEAD_BYTES;
    return waitingFrames.removeFirst();
  }

  int getWaitingCount() {
    return waitingFrames.size();
  }

  long getWaitingBytes() {
    return waitingBytes;
  }

  boolean isFull() {
    return waitingBytes >= MAX_WAITING_BYTES;
  }

  void discardFrames() {
    waitingFrames.clear();
    waitingBytes = 0;
  }

  void recordStart(short apiKeyId) {
    runningApiKeyId = apiKeyId;
    runningCount++;
  }

  void recordPipelining() {
    pipelinedCount++;
  }

  void recordCompletion(boolean wasPipelined) {
    runningCount--;
    pipelinedCount -= wasPipelined ? 1 : 0;
  }

  private boolean permitsStart(ByteBuf frame) {
    return runningCount == 0
        || (pipelinedCount == runningCount && getApiKeyId(frame) == runningApiKeyId);
  }
}
