package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.runtime.DiskFingerprint;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a broker.
 *
 * @param brokerEpoch unique across all registrations of all brokers, starting at 1
 * @param incarnationId random for each process start
 * @param clientEndpoints the advertised address of each client listener, by name
 * @param rack empty if the broker has none
 * @param walPosition the highest synced WAL position recorded for this incarnation
 * @param rolledBack whether the broker registered below its recorded WAL position, or with another
 *     directory or another copy of it. It outlasts restarts and state changes until all replicas
 *     have caught up
 * @param fingerprint that of the data directory at the registration, if the broker has sent it
 */
public record BrokerRegistration(
    int brokerId,
    long brokerEpoch,
    UUID incarnationId,
    UUID directoryId,
    Map<String, Endpoint> clientEndpoints,
    Endpoint internalEndpoint,
    String rack,
    State state,
    long walPosition,
    boolean rolledBack,
    @Since(value = FeatureLevels.DISK_FINGERPRINTS, ignorable = true)
        @Nullable DiskFingerprint fingerprint) {
  /** A metadata recovery gives this to a broker whose processes no metadata log has. */
  public static final UUID UNKNOWN_INCARNATION_ID = new UUID(0, 0);

  /** A broker without a known fingerprint. */
  public BrokerRegistration(
      int brokerId,
      long brokerEpoch,
      UUID incarnationId,
      UUID directoryId,
      Map<String, Endpoint> clientEndpoints,
      Endpoint internalEndpoint,
      String rack,
      State state,
      long walPosition,
      boolean rolledBack) {
    this(
        brokerId,
        brokerEpoch,
        incarnationId,
        directoryId,
        clientEndpoints,
        internalEndpoint,
        rack,
        state,
        walPosition,
        rolledBack,
        /* fingerprint= */ null);
  }

  /** A broker whose only client listener has the default name. */
  public BrokerRegistration(
      int brokerId,
      long brokerEpoch,
      UUID incarnationId,
      UUID directoryId,
      Endpoint clientEndpoint,
      Endpoint internalEndpoint,
      String rack,
      State state,
      long walPosition,
      boolean rolledBack) {
    this(
        brokerId,
        brokerEpoch,
        incarnationId,
        directoryId,
        Map.of(NodeSettings.CLIENT_LISTENER, clientEndpoint),
        internalEndpoint,
        rack,
        state,
        walPosition,
        rolledBack);
  }

  public boolean hasListener(String listenerName) {
    return clientEndpoints.containsKey(listenerName);
  }

  /** Requires {@link #hasListener}. */
  public Endpoint getClientEndpoint(String listenerName) {
    return Objects.requireNonNull(clientEndpoints.get(listenerName));
  }

  BrokerRegistration withMutablePart(State newState, long newWalPosition, boolean newRolledBack) {
    return new BrokerRegistration(
        brokerId,
        brokerEpoch,
        incarnationId,
        directoryId,
        clientEndpoints,
        internalEndpoint,
        rack,
        newState,
        newWalPosition,
        newRolledBack,
        fingerprint);
  }

  /** Returns whether both are absent, or the same registration at any two WAL positions. */
  static boolean areEquivalent(
      @Nullable BrokerRegistration first, @Nullable BrokerRegistration second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return first.brokerEpoch == second.brokerEpoch
        && first.incarnationId.equals(second.incarnationId)
        && first.state == second.state
        && first.rolledBack == second.rolledBack;
  }

  /** Only an active broker may join an ISR. */
  public enum State {
    @WireTag(0)
    FENCED,
    @WireTag(1)
    ACTIVE,
    @WireTag(2)
    SHUTTING_DOWN
  }
}
