package io.quorumlog.broker.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the field types and leader hints of the hand-encoded Produce, Fetch and Metadata
 * responses, in the classic or the flexible (KIP-482) encoding.
 */
public final class ResponseWriter {
  private static final int NODE_ENDPOINTS_TAG = 0;

  private final ByteBuf output;
  private final boolean flexible;

  /** The leaders named in hints so far, by broker id. */
  private @Nullable SortedMap<Integer, BrokerRegistration> hintedLeaders;

  public ResponseWriter(ByteBuf output, boolean flexible) {
    this.output = output;
    this.flexible = flexible;
  }

  /** Writes the length of an array or a byte sequence, or -1 for null. */
  public void writeLength(int length) {
    if (flexible) {
      Varints.writeUnsignedLong(output, length + 1L);
    } else {
      output.writeInt(length);
    }
  }

  public void writeString(@Nullable String text) {
    int length = text == null ? -1 : ByteBufUtil.utf8Bytes(text);
    if (flexible) {
      writeLength(length);
    } else {
      output.writeShort(length);
    }
    if (text != null) {
      ByteBufUtil.reserveAndWriteUtf8(output, text, length);
    }
  }

  /** Ends a structure that has no tagged field. */
  public void writeNoTaggedFields() {
    if (flexible) {
      output.writeByte(0);
    }
  }

  /** Starts the only tagged field of a structure, which ends with that field's value. */
  public void startOnlyTaggedField(int tag, int sizeBytes) {
    output.writeByte(1).writeByte(tag);
    Varints.writeUnsignedLong(output, sizeBytes);
  }

  /** Ends a partition's structure with its CurrentLeader field. */
  public void writeLeaderHint(int tag, LeaderHint hint) {
    startOnlyTaggedField(tag, 2 * Integer.BYTES + 1);
    output.writeInt(hint.leader().brokerId()).writeInt(hint.leaderEpoch());
    writeNoTaggedFields();
    if (hintedLeaders == null) {
      hintedLeaders = new TreeMap<>();
    }
    hintedLeaders.put(hint.leader().brokerId(), hint.leader());
  }

  /**
   * Ends the response with the NodeEndpoints field, which has the addresses of the hinted leaders.
   */
  public void writeNodeEndpoints(String listenerName) {
    if (hintedLeaders == null) {
      writeNoTaggedFields();
      return;
    }
    hintedLeaders.values().removeIf(leader -> !leader.hasListener(listenerName));
    ByteBuf endpoints = Unpooled.buffer();
    ResponseWriter writer = new ResponseWriter(endpoints, true);
    writer.writeLength(hintedLeaders.size());
    for (BrokerRegistration leader : hintedLeaders.values()) {
      endpoints.writeInt(leader.brokerId());
      writer.writeString(leader.getClientEndpoint(listenerName).host());
      endpoints.writeInt(leader.getClientEndpoint(listenerName).port());
      writer.writeString(leader.rack().isEmpty() ? null : leader.rack());
      writer.writeNoTaggedFields();
    }
    startOnlyTaggedField(NODE_ENDPOINTS_TAG, endpoints.readableBytes());
    output.writeBytes(endpoints);
  }
}
