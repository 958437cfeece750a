package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads and verifies a whole object, in parts that fit one transfer's memory. A broker with a
 * larger heap may have uploaded it.
 */
final class ObjectScan {
  /**
   * The verified batches of an object's blocks below {@code endBlockIndex}, since the last part.
   */
  record Part(ObjectIndex index, int endBlockIndex, ByteBuf batches) {
    long getEndOffset() {
      return index.blocks().get(endBlockIndex - 1).endOffset();
    }

    boolean isLast() {
      return endBlockIndex == index.blocks().size();
    }
  }

  private final EventLoop loop;
  private final StoreClient client;
  private final String key;
  private final RemoteObject object;
  private final int maxPartBytes;
  private final Consumer<IOException> onFailure;
  private long readNanos;

  /** After a failure, {@code onFailure} runs instead of the callback of a read. */
  ObjectScan(
      TierEnvironment environment,
      StoreClient client,
      String key,
      RemoteObject object,
      Consumer<IOException> onFailure) {
    this.client = client;
    this.key = key;
    this.object = object;
    this.loop = environment.loop();
    this.maxPartBytes = environment.memory().maxObjectBytes();
    this.onFailure = onFailure;
  }

  /**
   * An object of this broker's own size takes one request, although its last block exceeds that.
   */
  void readFirstPart(Consumer<Part> callback) {
    if (object.batchBytes() <= maxPartBytes + maxPartBytes / ObjectUpload.MIN_BLOCK_COUNT) {
      client.getRange(
          key,
          0,
          object.getSizeBytes(),
          bytes -> {
            ObjectIndex index = ObjectIndex.verifyObject(object, bytes);
            return new Part(
                index,
                index.blocks().size(),
                Unpooled.wrappedBuffer(bytes, 0, object.batchBytes()));
          },
          part -> deliverPart(part, callback),
          onFailure);
    } else {
      client.getRange(
          key,
          object.batchBytes(),
          object.indexBytes(),
          bytes -> ObjectIndex.decodeIndex(object, ByteBuffer.wrap(bytes)),
          index -> readPart(index, 0, callback),
          onFailure);
    }
  }

  /** Requires that {@code previous} is not the last part, and keeps no reference to it. */
  void readNextPart(Part previous, Consumer<Part> callback) {
    readPart(previous.index, previous.endBlockIndex, callback);
  }

  /** Runs {@code onVerified} once all parts after {@code previous} are read. */
  void verifyRemainingParts(Part previous, Runnable onVerified) {
    if (previous.isLast()) {
      onVerified.run();
    } else {
      readNextPart(previous, part -> verifyRemainingParts(part, onVerified));
    }
  }

  /** Returns when the last read of a part has ended. */
  long getReadNanos() {
    return readNanos;
  }

  private void readPart(ObjectIndex index, int startBlockIndex, Consumer<Part> callback) {
    List<ObjectIndex.Block> blocks = index.blocks();
    int position = blocks.get(startBlockIndex).position();
    int sizeBytes = blocks.get(startBlockIndex).sizeBytes();
    int blockIndex = startBlockIndex + 1;
    while (blockIndex < blocks.size()
        && blocks.get(blockIndex).sizeBytes() <= maxPartBytes - sizeBytes) {
      sizeBytes += blocks.get(blockIndex++).sizeBytes();
    }
    int endBlockIndex = blockIndex;
    client.getRange(
        key,
        position,
        sizeBytes,
        bytes -> {
          ObjectIndex.verifyBlocks(blocks.subList(startBlockIndex, endBlockIndex), bytes);
          return new Part(index, endBlockIndex, Unpooled.wrappedBuffer(bytes));
        },
        part -> deliverPart(part, callback),
        onFailure);
  }

  private void deliverPart(Part part, Consumer<Part> callback) {
    readNanos = loop.getNanos();
    callback.accept(part);
  }
}
