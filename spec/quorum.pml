// check: pass safety
// check: pass safety -DWIPE
// check: pass safety -DWITNESS_CHANGE
// check: pass liveness -DLIVENESS
// check: fail liveness -DLIVENESS -DALL_BROKERS_BUT_ONE
// check: fail liveness -DLIVENESS -DEARLY_POSITION
// check: fail safety -DPLAIN_MAJORITY
// check: fail safety -DNO_WITNESS_EPOCH
// check: fail safety -DWITNESS_CHANGE -DLAST_SET_ONLY
// check: fail safety -DDISK_FAULTS=2

/*
 * Elections and commits of the metadata quorum: three voters, three witnesses and one disk fault.
 * The code is QuorumRule, Election, CommitTracker and Witness in server/raft.
 *
 * A message is one atomic step, in which the receiver reads the sender's state. Any step can be
 * delayed for ever, which covers loss and partitions. A vote or an acknowledgement stays with its
 * receiver, also after its sender has forgotten it. A timer can expire at any moment.
 *
 * Each leader appends one entry, so a log is the set of its entries' epochs, as a bit mask.
 *
 * Safety:   no epoch is won twice, a leader holds every entry that has committed in an earlier
 *           epoch, and the committed logs are prefixes of each other.
 * Liveness: with intact disks, once any one voter and any one witness stay down and the others stay
 *           connected, an entry commits. A witness stands for a rack.
 *
 * Configurations:
 *   MAX_EPOCH, DISK_FAULTS  the bounds
 *   WIPE                    the fault is an empty disk instead of a restored image
 *   WITNESS_CHANGE          a leader may replace the witness set {3} by {4}
 * Wrong rules, each of which must fail:
 *   ALL_BROKERS_BUT_ONE     release 0.1.0: a bare majority with a restarted voter needs every rack
 *   EARLY_POSITION          a witness stores a position that no majority of voters has synced
 *   PLAIN_MAJORITY          Raft without witnesses
 *   NO_WITNESS_EPOCH        a witness accepts positions from a leader below the epoch of its vote
 *   LAST_SET_ONLY           a quorum needs only the last witness set in the log
 */

#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef DISK_FAULTS
#ifdef LIVENESS
#define DISK_FAULTS 0
#else
#define DISK_FAULTS 1
#endif
#endif

/* Nodes 0 to 2 are the voters, and the others are witnesses. Sets of nodes are bit masks. */
#define VOTER_COUNT 3
#define VOTERS 7
#ifdef WITNESS_CHANGE
#define PARTICIPANT_COUNT 5
#define FOR_EACH_WITNESS(step) step(3) step(4)
#else
#define PARTICIPANT_COUNT 6
#define FOR_EACH_WITNESS(step) step(3) step(4) step(5)
#endif
#define FOR_EACH_VOTER(step) step(0) step(1) step(2)
#define FOR_EACH_NODE(step) FOR_EACH_VOTER(step) FOR_EACH_WITNESS(step)

#define self _pid /* The voter that takes a step. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT_VOTERS(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define COUNT_WITNESSES(set) (HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define IS_SUBSET(a, b) (((a) & ~(b)) == 0)
/* Raft's order of logs: whether the last entry of a has a lower epoch than that of b. */
#define IS_BEHIND(a, b) ((a) < (b) && (a) < ((a) ^ (b)))

mtype = { FOLLOWER, CANDIDATE, LEADER };

/* On disk. A witness's log has one bit: the last position that it has stored. */
byte epoch[PARTICIPANT_COUNT];
short log[PARTICIPANT_COUNT];
byte nodesWithLostData;
byte votersThatKnowChange; /* They know that the witness change has committed. */

/* In memory. A candidate's supporters have voted, and a leader's have synced its entry. */
mtype role[VOTER_COUNT] = FOLLOWER;
byte supporters[VOTER_COUNT];
byte verifiedVoters = VOTERS;

/* The environment and the history. */
short wonEpochs;
short committedLog;
short changeEntries;
byte downNodes;
bool haveFaultsEnded;
bool hasCommittedAfterFaults;

/* QuorumRule. With three witnesses, an election and a commit need the same number. */
#if defined(PLAIN_MAJORITY)
#define HAS_WITNESSES(set) true
#elif defined(WITNESS_CHANGE) && defined(LAST_SET_ONLY)
#define HAS_WITNESSES(set) ((log[self] & changeEntries) -> HAS(set, 4) : HAS(set, 3))
#elif defined(WITNESS_CHANGE)
#define HAS_WITNESSES(set) \
  ((HAS(votersThatKnowChange, self) || HAS(set, 3)) && (!(log[self] & changeEntries) || HAS(set, 4)))
#else
#define HAS_WITNESSES(set) (COUNT_WITNESSES(set) >= 2)
#endif
/* A supporter's data loss is reported with its response, as the bit LOST_DATA. */
#define LOST_DATA 7
#define IS_INTACT_MAJORITY(set) (COUNT_VOTERS(set) - HAS(set, LOST_DATA) >= 2)
#define IS_QUORUM(set) (COUNT_VOTERS(set) == 3 || (IS_INTACT_MAJORITY(set) && HAS_WITNESSES(set)))

#ifdef ALL_BROKERS_BUT_ONE
#define IS_ELECTION_QUORUM(set) \
  (COUNT_VOTERS((set) & verifiedVoters) >= 2 || COUNT_VOTERS(set) == 3 \
   || (COUNT_VOTERS(set) == 2 && COUNT_WITNESSES(set) == 3))
#else
#define IS_ELECTION_QUORUM(set) IS_QUORUM(set)
#endif

#define IS_UP(node) !HAS(downNodes, node)
#define IS_NEW_SUPPORTER(node) (IS_UP(self) && IS_UP(node) && !HAS(supporters[self], node))

inline becomeFollower(node) {
  if
  :: node < VOTER_COUNT -> role[node % VOTER_COUNT] = FOLLOWER; supporters[node % VOTER_COUNT] = 0
  :: else
  fi
}

inline addSupporter(node) {
  if
  :: !HAS(nodesWithLostData, node) -> supporters[self] = supporters[self] | BIT(node)
  :: HAS(nodesWithLostData & VOTERS, node) ->
       supporters[self] = supporters[self] | BIT(node) | BIT(LOST_DATA)
  :: else /* A witness that has lost data counts toward nothing. */
  fi
}

/* Election.startVote. Each epoch belongs to one voter. */
#define FIND_NEXT_EPOCH(after) ((after) + 1 + (self + 2 * ((after) + 1)) % VOTER_COUNT)
inline startVote(highestEpoch) {
  epoch[self] = FIND_NEXT_EPOCH(highestEpoch);
  role[self] = CANDIDATE;
  supporters[self] = 0;
  addSupporter(self)
}

/* The pre-vote, in which the candidate has learned the epoch of any node. */
#define TIME_OUT(node) \
  :: d_step { !haveFaultsEnded && epoch[node] >= epoch[self] \
       && FIND_NEXT_EPOCH(epoch[node]) <= MAX_EPOCH -> startVote(epoch[node]) }

/* Election.answerVote and Witness.handleVoteRequest. */
#define ANSWER_VOTE(node) \
  :: d_step { role[self] == CANDIDATE && IS_NEW_SUPPORTER(node) && epoch[self] > epoch[node] \
       && (node < VOTER_COUNT || !IS_BEHIND(log[self], log[node])) -> \
       epoch[node] = epoch[self]; \
       becomeFollower(node); \
       if :: !IS_BEHIND(log[self], log[node]) -> addSupporter(node) :: else fi }

/* Follower.handleAppendRequest. */
#define APPEND_ENTRIES(node) \
  :: d_step { role[self] == LEADER && IS_NEW_SUPPORTER(node) && epoch[self] >= epoch[node] -> \
       epoch[node] = epoch[self]; \
       log[node] = log[self]; \
       if :: node != self -> becomeFollower(node) :: else fi; \
       addSupporter(node) }

/* CommitTracker.requestWitnessSync and Witness.handleAppendRequest. */
#ifdef EARLY_POSITION
#define MAY_SEND_POSITION true
#else
#define MAY_SEND_POSITION IS_INTACT_MAJORITY(supporters[self])
#endif
#ifdef NO_WITNESS_EPOCH
#define ACCEPTS_POSITION(node) !IS_BEHIND(log[self], log[node])
#else
#define ACCEPTS_POSITION(node) (epoch[self] >= epoch[node])
#endif
#define APPEND_POSITION(node) \
  :: d_step { role[self] == LEADER && IS_NEW_SUPPORTER(node) && MAY_SEND_POSITION \
       && ACCEPTS_POSITION(node) && log[node] != BIT(epoch[self]) -> \
       epoch[node] = (epoch[self] > epoch[node] -> epoch[self] : epoch[node]); \
       log[node] = BIT(epoch[self]); \
       addSupporter(node) }

#define IS_COMMITTED (role[self] == LEADER && IS_QUORUM(supporters[self]))
#define LEARN_CHANGE(node) \
  :: d_step { IS_COMMITTED && (log[self] & changeEntries) && log[node] == log[self] \
       && !HAS(votersThatKnowChange, node) -> votersThatKnowChange = votersThatKnowChange | BIT(node) }

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define GRANTS_PRE_VOTE(node) (IS_UP(node) && !IS_BEHIND(log[self], log[node]))
#define COLLECT_PRE_VOTE(node) (GRANTS_PRE_VOTE(node) << node) |
#define RAISE_EPOCH(node) epoch[self] = MAX(epoch[self], IS_UP(node) * epoch[node]);

active [VOTER_COUNT] proctype Voter() {
  do
  FOR_EACH_NODE(TIME_OUT)
  FOR_EACH_NODE(ANSWER_VOTE)
  :: atomic { role[self] == CANDIDATE && IS_ELECTION_QUORUM(supporters[self]) ->
       assert(!HAS(wonEpochs, epoch[self]));
       assert(committedLog > BIT(epoch[self]) || IS_SUBSET(committedLog, log[self]));
       wonEpochs = wonEpochs | BIT(epoch[self]);
       role[self] = LEADER;
       supporters[self] = 0;
       log[self] = log[self] | BIT(epoch[self]);
       addSupporter(self);
#ifdef WITNESS_CHANGE
       if :: changeEntries = changeEntries | BIT(epoch[self]) :: skip fi
#endif
     }
  FOR_EACH_VOTER(APPEND_ENTRIES)
  FOR_EACH_WITNESS(APPEND_POSITION)
  :: d_step { IS_COMMITTED && !IS_SUBSET(log[self], committedLog) ->
       assert(IS_SUBSET(committedLog, log[self]));
       committedLog = log[self];
       hasCommittedAfterFaults = haveFaultsEnded
     }
#ifdef WITNESS_CHANGE
  FOR_EACH_VOTER(LEARN_CHANGE)
#endif
#ifdef LIVENESS
  /* After the faults, a timer expires only when no message is in transit. */
  :: atomic { (haveFaultsEnded && timeout && !hasCommittedAfterFaults && IS_UP(self)
       && IS_ELECTION_QUORUM((FOR_EACH_NODE(COLLECT_PRE_VOTE) 0))) ->
       FOR_EACH_NODE(RAISE_EPOCH)
       startVote(epoch[self])
     }
#endif
  od
}

/* Restores an image of any one node, taken at any earlier time, or empties its disk. */
active [DISK_FAULTS] proctype DiskFault() {
  byte node, imageEpoch, imageKnowledge;
  short imageLog;
#define TAKE_IMAGE(index) :: node = index;
  atomic {
    /* The witnesses are symmetric, except during a change. */
    if
    FOR_EACH_VOTER(TAKE_IMAGE)
    TAKE_IMAGE(3)
#ifdef WITNESS_CHANGE
    TAKE_IMAGE(4)
#endif
    fi;
#ifndef WIPE
    imageEpoch = epoch[node];
    imageLog = log[node];
    imageKnowledge = votersThatKnowChange & BIT(node)
#endif
  };
  d_step {
    epoch[node] = imageEpoch;
    log[node] = imageLog;
    votersThatKnowChange = (votersThatKnowChange & ~BIT(node)) | imageKnowledge;
    becomeFollower(node);
#ifdef WIPE
    nodesWithLostData = BIT(node);
#endif
    node = 0; imageEpoch = 0; imageLog = 0; imageKnowledge = 0
  }
}

#ifdef LIVENESS
/* Ends the faults in any state: the leader is lost, and one voter and one rack stay down. */
active proctype LastFault() {
#define STOP_NODE(node) :: downNodes = downNodes | BIT(node);
#define RESTART_VOTER(node) :: verifiedVoters = verifiedVoters & ~BIT(node);
  atomic {
    if FOR_EACH_VOTER(STOP_NODE) fi;
    if FOR_EACH_WITNESS(STOP_NODE) fi;
#ifdef ALL_BROKERS_BUT_ONE
    if FOR_EACH_VOTER(RESTART_VOTER) fi;
#endif
    becomeFollower(0); becomeFollower(1); becomeFollower(2);
    haveFaultsEnded = true
  }
}

ltl commitsAfterFaults { [] (haveFaultsEnded -> <> hasCommittedAfterFaults) }
#endif
