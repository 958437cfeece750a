package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.Service;

/**
 * The first bytes in each direction of a node-to-node connection: a magic number (int32), the
 * protocol version (int16) and the ordinal of the {@link Service} (int16). The connecting side
 * sends no frame before the response has arrived, so the acceptor never reads beyond the handshake.
 */
record Handshake(int magic, int protocolVersion, int serviceOrdinal) {
  static final int SIZE_BYTES = 8;
  static final int PROTOCOL_VERSION = 1;

  /** "QLRQ". */
  static final int REQUEST_MAGIC = 0x514C5251;

  /** "QLRS". It differs from the request's, because TCP can connect a loopback socket to itself. */
  static final int RESPONSE_MAGIC = 0x514C5253;

  static Handshake createRequest(Service service) {
    return new Handshake(REQUEST_MAGIC, PROTOCOL_VERSION, service.ordinal());
  }

  static Handshake read(ByteBuf input) {
    return new Handshake(input.readInt(), input.readUnsignedShort(), input.readUnsignedShort());
  }

  /** Returns this release's response to this request. */
  Handshake createResponse() {
    return new Handshake(RESPONSE_MAGIC, PROTOCOL_VERSION, serviceOrdinal);
  }

  ByteBuf encode() {
    return Unpooled.buffer(SIZE_BYTES)
        .writeInt(magic)
        .writeShort(protocolVersion)
        .writeShort(serviceOrdinal);
  }
}
