package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.WireCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of the quorum, and all arithmetic that depends on who they are. Each set is an entry
 * of the log, and takes effect on a voter when it is appended there (Raft dissertation, section
 * 4.1).
 *
 * @param version the number of changes since the cluster was created
 * @param changeId identifies the request that made the last change
 * @param members in ascending order of id
 * @param witnessIds the observers that can replace one voter in a {@link QuorumRule quorum}, in
 *     ascending order. Replacing them changes neither {@code version} nor {@code changeId}.
 */
public record VoterSet(
    int version, @Nullable UUID changeId, List<Member> members, List<Integer> witnessIds) {
  /** Also the number of epoch slots. */
  public static final int MAX_SIZE = 10;

  public static final WireCodec<VoterSet> CODEC = WireCodec.forType(VoterSet.class);

  /**
   * One voter.
   *
   * @param epochSlot the remainder of the epochs in which it may be a candidate. It stays the same
   *     when other voters join or leave.
   * @param isInitial whether it has been a voter since the cluster was created
   */
  public record Member(int id, Endpoint endpoint, int epochSlot, boolean isInitial) {
    /** Returns whether a change of the voters has added this one with {@code candidate}. */
    boolean wasAddedAt(Endpoint candidate) {
      return !isInitial && endpoint.equals(candidate);
    }
  }

  public VoterSet {
    if (members.isEmpty() || members.size() > MAX_SIZE) {
      throw new IllegalArgumentException(
          "expected 1 to %d voters, got %d".formatted(MAX_SIZE, members.size()));
    }
    members = members.stream().sorted(Comparator.comparingInt(Member::id)).toList();
    witnessIds = witnessIds.stream().distinct().sorted().toList();
  }

  public static VoterSet createInitial(SortedMap<Integer, Endpoint> endpoints) {
    if (endpoints.size() > MAX_SIZE) {
      throw new StartupException(
          "controller.quorum.voters lists %d controllers, but the limit is %d"
              .formatted(endpoints.size(), MAX_SIZE));
    }
    List<Member> members = new ArrayList<>();
    endpoints.forEach(
        (id, endpoint) -> members.add(new Member(id, endpoint, members.size(), true)));
    return new VoterSet(0, null, members, List.of());
  }

  public VoterSet withVoter(UUID newChangeId, int voterId, Endpoint endpoint) {
    int epochSlot =
        IntStream.range(0, MAX_SIZE)
            .filter(slot -> members.stream().noneMatch(member -> member.epochSlot == slot))
            .findFirst()
            .orElseThrow();
    return new VoterSet(
        version + 1,
        newChangeId,
        Stream.concat(members.stream(), Stream.of(new Member(voterId, endpoint, epochSlot, false)))
            .toList(),
        witnessIds);
  }

  public VoterSet withoutVoter(UUID newChangeId, int voterId) {
    return new VoterSet(
        version + 1,
        newChangeId,
        members.stream().filter(member -> member.id != voterId).toList(),
        witnessIds);
  }

  public VoterSet withWitnesses(List<Integer> newWitnessIds) {
    return new VoterSet(version, changeId, members, newWitnessIds);
  }

  /** Returns the node ids in ascending order. */
  public List<Integer> getIds() {
    return members.stream().map(Member::id).toList();
  }

  public boolean containsVoter(int nodeId) {
    return findIndex(nodeId) >= 0;
  }

  public int getSize() {
    return members.size();
  }

  public int getMajoritySize() {
    return members.size() / 2 + 1;
  }

  /**
   * Returns the first epoch above {@code epoch} in which {@code voterId} may be a candidate. Each
   * epoch belongs to one voter, so votes never split, and a voter that forgot its vote cannot elect
   * a second leader in the same epoch.
   */
  public int findNextEpoch(int voterId, int epoch) {
    int firstEpoch = Math.addExact(epoch, 1);
    return Math.addExact(
        firstEpoch,
        Math.floorMod(members.get(findIndex(voterId)).epochSlot - firstEpoch, MAX_SIZE));
  }

  /** Returns the number of steps from {@code fromId} to {@code toId} in the ring of voters. */
  public int getRingDistance(int fromId, int toId) {
    return Math.floorMod(findIndex(toId) - findIndex(fromId), members.size());
  }

  private int findIndex(int nodeId) {
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).id == nodeId) {
        return index;
      }
    }
    return -1;
  }
}
