package io.quorumlog.runtime.system;

import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Service;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mutual challenge-response that opens a node-to-node connection.
 *
 * <pre>
 * connector: "QLRQ" version service nodeId nonce nameDigest addressDigest MAC('Q', the preceding bytes)
 * acceptor:  "QLRS" version status  nonce MAC('A', request, nonce)
 * connector: MAC('C', request, nonce), followed at once by its frames
 * </pre>
 *
 * <p>Each side's proof covers the other's nonce, so it cannot be replayed, and has its own label,
 * so it cannot be reflected. The request's MAC selects the secret, and lets the acceptor refuse
 * other processes without computing a proof for them. The digests name the address that was dialed:
 * otherwise a process that binds a stopped node's port could relay the handshake to a running node
 * and take over the connection. A refusal consists of the response's first 8 bytes.
 */
public final class Handshake {
  /**
   * Covers only the handshake and the framing. Messages change by feature level, so a new release
   * keeps this number.
   */
  static final int PROTOCOL_VERSION = 9;

  static final int HEADER_BYTES = 8;
  private static final int NONCE_BYTES = 16;
  private static final int DIGEST_BYTES = ClusterSecret.MAC_BYTES;
  private static final int NAME_DIGEST_INDEX = HEADER_BYTES + Integer.BYTES + NONCE_BYTES;
  private static final int ADDRESS_DIGEST_INDEX = NAME_DIGEST_INDEX + DIGEST_BYTES;
  private static final int REQUEST_MAC_INDEX = ADDRESS_DIGEST_INDEX + DIGEST_BYTES;
  static final int REQUEST_BYTES = REQUEST_MAC_INDEX + ClusterSecret.MAC_BYTES;
  public static final int RESPONSE_BYTES = HEADER_BYTES + NONCE_BYTES + ClusterSecret.MAC_BYTES;

  /** "QLRQ". */
  static final int REQUEST_MAGIC = 0x514C5251;

  /** "QLRS". It differs from the request's, because TCP can connect a loopback socket to itself. */
  static final int RESPONSE_MAGIC = 0x514C5253;

  /** The acceptor's decision. */
  enum Status {
    ACCEPTED(0, "accepted"),
    WRONG_VERSION(1, "the nodes have different protocol versions"),
    WRONG_SECRET(2, "the nodes have different secrets in cluster.secret.file"),
    WRONG_ADDRESS(
        3,
        "the dialed address is neither the accepting node's advertised address nor its socket's address"),
    WRONG_NODE(4, "the accepting node does not have the dialed node.id");

    final int code;
    final String description;

    Status(int code, String description) {
      this.code = code;
      this.description = description;
    }

    static @Nullable Status findByCode(int code) {
      for (Status status : values()) {
        if (status.code == code) {
          return status;
        }
      }
      return null;
    }

    byte[] encodeHeader() {
      return ByteBuffer.allocate(HEADER_BYTES)
          .putInt(RESPONSE_MAGIC)
          .putShort((short) PROTOCOL_VERSION)
          .putShort((short) code)
          .array();
    }
  }

  private final ClusterSecret secret;
  private final byte[] request;

  private Handshake(ClusterSecret secret, byte[] request) {
    this.secret = secret;
    this.request = request;
  }

  /**
   * Starts the handshake of a connection to {@code nodeId} at {@code endpoint}, which resolved to
   * {@code address}.
   */
  public static Handshake createRequest(
      ClusterSecret secret,
      SecureRandom random,
      Service service,
      int nodeId,
      Endpoint endpoint,
      InetSocketAddress address) {
    ByteBuffer request =
        ByteBuffer.allocate(REQUEST_BYTES)
            .putInt(REQUEST_MAGIC)
            .putShort((short) PROTOCOL_VERSION)
            .putShort((short) service.getCode())
            .putInt(nodeId)
            .put(createNonce(random))
            .put(digestName(secret, endpoint))
            .put(digestAddress(secret, address));
    request.put(secret.computeMac('Q', Arrays.copyOf(request.array(), REQUEST_MAC_INDEX)));
    return new Handshake(secret, request.array());
  }

  /**
   * Returns the handshake that {@code request} starts, or null if none of {@code secrets} signed
   * it.
   */
  static @Nullable Handshake authenticateRequest(List<ClusterSecret> secrets, byte[] request) {
    for (ClusterSecret secret : secrets) {
      if (containsAt(
          request,
          REQUEST_MAC_INDEX,
          secret.computeMac('Q', Arrays.copyOf(request, REQUEST_MAC_INDEX)))) {
        return new Handshake(secret, request);
      }
    }
    return null;
  }

  public byte[] getRequest() {
    return request;
  }

  int getServiceCode() {
    return ByteBuffer.wrap(request).getShort(HEADER_BYTES - Short.BYTES);
  }

  int getDialedNodeId() {
    return ByteBuffer.wrap(request).getInt(HEADER_BYTES);
  }

  /** Behind address translation only the name matches, and under an alias only the address does. */
  boolean isAddressedTo(Endpoint advertisedEndpoint, InetSocketAddress localAddress) {
    return containsAt(request, NAME_DIGEST_INDEX, digestName(secret, advertisedEndpoint))
        || containsAt(request, ADDRESS_DIGEST_INDEX, digestAddress(secret, localAddress));
  }

  byte[] createResponse(SecureRandom random) {
    byte[] nonce = createNonce(random);
    return ByteBuffer.allocate(RESPONSE_BYTES)
        .put(Status.ACCEPTED.encodeHeader())
        .put(nonce)
        .put(secret.computeMac('A', request, nonce))
        .array();
  }

  boolean isAuthenticResponse(byte[] response) {
    return containsAt(
        response, HEADER_BYTES + NONCE_BYTES, secret.computeMac('A', request, getNonce(response)));
  }

  public byte[] computeConnectorProof(byte[] response) {
    return secret.computeMac('C', request, getNonce(response));
  }

  private static byte[] getNonce(byte[] response) {
    return Arrays.copyOfRange(response, HEADER_BYTES, HEADER_BYTES + NONCE_BYTES);
  }

  private static byte[] createNonce(SecureRandom random) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  private static byte[] digestName(ClusterSecret secret, Endpoint endpoint) {
    return secret.computeMac('N', endpoint.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] digestAddress(ClusterSecret secret, InetSocketAddress address) {
    return secret.computeMac(
        'I',
        address.getAddress().getAddress(),
        ByteBuffer.allocate(Integer.BYTES).putInt(address.getPort()).array());
  }

  /** Compares in constant time. */
  private static boolean containsAt(byte[] message, int index, byte[] expected) {
    return MessageDigest.isEqual(
        expected, Arrays.copyOfRange(message, index, index + expected.length));
  }
}
