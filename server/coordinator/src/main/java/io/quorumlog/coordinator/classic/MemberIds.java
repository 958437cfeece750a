package io.quorumlog.coordinator.classic;

import io.quorumlog.common.Uuids;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.protocol.RequestContext;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Issues the ids of members that use the classic protocol. */
public final class MemberIds {
  private static final int FIRST_VERSION_WITH_REQUIRED_MEMBER_ID = 4;
  private static final int MAX_MEMBER_ID_PREFIX_LENGTH = 64;
  private static final int UUID_LENGTH = 36;

  /** The characters of a UUID's high half. */
  private static final int PREDECESSOR_HASH_LENGTH = 18;

  private MemberIds() {}

  /** Returns whether a new member must repeat its JoinGroup request with its id (KIP-394). */
  public static boolean requiresSecondJoin(Profile profile, RequestContext context) {
    return profile.instanceId() == null
        && context.getApiVersion() >= FIRST_VERSION_WITH_REQUIRED_MEMBER_ID;
  }

  /**
   * Closes the connection of a request that would replace a member, and returns true, if that
   * member joined on a newer one, opened at {@code memberConnectionNanos}. The request may be from
   * a process that has ended, and the fencing would stop its successor. A live client reconnects.
   */
  public static boolean closeOlderConnection(RequestContext context, long memberConnectionNanos) {
    if (context.getConnectionOpenNanos() >= memberConnectionNanos) {
      return false;
    }
    context.closeConnection("the member that it would replace has joined on a newer connection");
    return true;
  }

  public static String createMemberId(Profile profile, RandomGenerator random) {
    String name = Objects.requireNonNullElse(profile.instanceId(), profile.clientId());
    return createPrefix(name) + Uuids.createRandomUuid(random);
  }

  /**
   * Returns the id of a member that replaces the running {@code predecessorId}. It contains a hash
   * of that id, so every later coordinator can recognize the predecessor.
   */
  public static String createSuccessorId(
      String instanceId, String predecessorId, RandomGenerator random) {
    return createSuccessorPrefix(instanceId, predecessorId)
        + Uuids.createRandomUuid(random).toString().substring(PREDECESSOR_HASH_LENGTH);
  }

  public static boolean isSuccessorId(
      String memberId, @Nullable String instanceId, String predecessorId) {
    return instanceId != null
        && memberId.startsWith(createSuccessorPrefix(instanceId, predecessorId));
  }

  /** Returns whether {@code memberId} has the form that is issued for {@code instanceId}. */
  public static boolean isIssuedForInstance(String memberId, @Nullable String instanceId) {
    int prefixLength = memberId.length() - UUID_LENGTH;
    return instanceId != null
        && prefixLength > 0
        && memberId.substring(0, prefixLength).equals(createPrefix(instanceId));
  }

  private static String createSuccessorPrefix(String instanceId, String predecessorId) {
    UUID hash = UUID.nameUUIDFromBytes(predecessorId.getBytes(StandardCharsets.UTF_8));
    return createPrefix(instanceId) + hash.toString().substring(0, PREDECESSOR_HASH_LENGTH);
  }

  private static String createPrefix(String name) {
    int prefixLength =
        name.offsetByCodePoints(
            0, Math.min(MAX_MEMBER_ID_PREFIX_LENGTH, name.codePointCount(0, name.length())));
    return name.substring(0, prefixLength) + "-";
  }
}
