package io.quorumlog.raft.cluster;

import static io.quorumlog.raft.cluster.DiskTrust.LOST_DATA;
import static io.quorumlog.raft.cluster.DiskTrust.UNVERIFIED;
import static io.quorumlog.raft.cluster.DiskTrust.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a set of nodes, bits 0 to 7 stand for voters, and the higher ones for witnesses. */
class QuorumRuleTest {
  private static final int FIRST_WITNESS_ID = 8;

  /** The sizes differ while a voter is added or removed. */
  @ParameterizedTest
  @CsvSource({"3, 3", "4, 4", "5, 5", "7, 7", "3, 4", "4, 3", "4, 5", "5, 4", "5, 6", "6, 5"})
  void electionSharesTwoNodesWithEveryOtherQuorum(int electionVoterCount, int otherVoterCount) {
    for (int witnessCount = 1; witnessCount <= 5; witnessCount++) {
      int[] elections = listQuorums(electionVoterCount, witnessCount, true);
      int[] commits = listQuorums(otherVoterCount, witnessCount, false);
      assertThat(commits).contains(listQuorums(otherVoterCount, witnessCount, true));
      assertThat(
              Arrays.stream(elections)
                  .flatMap(election -> Arrays.stream(commits).map(commit -> commit & election))
                  .map(Integer::bitCount)
                  .min()
                  .orElseThrow())
          .isGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void countsNoVoterWithLostDataTowardBareMajority() {
    QuorumRule rule = createRule(5, List.of(List.of(8)));
    assertThat(rule.isElectionQuorum(List.of(VERIFIED, VERIFIED, LOST_DATA), Set.of(8))).isFalse();
    assertThat(rule.isElectionQuorum(List.of(VERIFIED, VERIFIED, UNVERIFIED), Set.of(8))).isTrue();
    assertThat(rule.isSupermajority(List.of(VERIFIED, VERIFIED, VERIFIED, LOST_DATA))).isTrue();
    assertThat(rule.isSupermajority(List.of(VERIFIED, VERIFIED, LOST_DATA, LOST_DATA))).isFalse();
  }

  @Test
  void acceptsOnlyVerifiedBareMajorityUntilFirstWitnessSetHasCommitted() {
    QuorumRule rule = createRule(3, List.of(List.of(), List.of(8)));
    assertThat(rule.isCommitQuorum(List.of(VERIFIED, UNVERIFIED), Set.of(8))).isFalse();
    assertThat(rule.isCommitQuorum(List.of(VERIFIED, VERIFIED), Set.of())).isFalse();
    assertThat(rule.isCommitQuorum(List.of(VERIFIED, VERIFIED), Set.of(8))).isTrue();
  }

  private static int[] listQuorums(int voterCount, int witnessCount, boolean isElection) {
    List<Integer> witnessIds =
        IntStream.range(FIRST_WITNESS_ID, FIRST_WITNESS_ID + witnessCount).boxed().toList();
    QuorumRule rule = createRule(voterCount, List.of(witnessIds));
    int voterMask = (1 << FIRST_WITNESS_ID) - 1;
    return IntStream.range(0, 1 << (FIRST_WITNESS_ID + witnessCount))
        .filter(nodes -> (nodes & voterMask) < 1 << voterCount)
        .filter(
            nodes -> {
              List<DiskTrust> voterTrust =
                  Collections.nCopies(Integer.bitCount(nodes & voterMask), UNVERIFIED);
              Set<Integer> respondingIds = new TreeSet<>(witnessIds);
              respondingIds.removeIf(id -> (nodes >> id & 1) == 0);
              return isElection
                  ? rule.isElectionQuorum(voterTrust, respondingIds)
                  : rule.isCommitQuorum(voterTrust, respondingIds);
            })
        .toArray();
  }

  private static QuorumRule createRule(int voterCount, List<List<Integer>> witnessSets) {
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    IntStream.range(0, voterCount).forEach(id -> endpoints.put(id, new Endpoint("voter", 1 + id)));
    return new QuorumRule(VoterSet.createInitial(endpoints), witnessSets);
  }
}
