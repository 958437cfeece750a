// check: pass safety -DFAULTS=1 -DWRITES=2
// check: pass safety -DFAULTS=2 -DDISK_FAULTS=0
// check: pass safety -DFAULTS=1 -DDAMAGE
// check: pass safety -DFAULTS=2 -DDISK_FAULTS=0 -DWRITES=0 -DDELETION
// check: pass safety -DFAULTS=1 -DUNREGISTRATION
// check: pass liveness -DLIVENESS -DFAULTS=1 -DDISK_FAULTS=1
// check: fail safety -DFAULTS=1 -DTIMEOUT_RULE
// check: fail liveness -DLIVENESS -DFAULTS=1 -DDISK_FAULTS=0 -DTIMEOUT_RULE
// check: fail safety -DFAULTS=1 -DNO_FORMER_MEMBERS
// check: fail safety -DFAULTS=2 -DNO_CONFIRMED_POSITION
// check: fail safety -DFAULTS=1 -DPROOF_OF_ANY_PROCESS
// check: fail safety -DFAULTS=1 -DUNREGISTRATION -DFORGOTTEN_UNREGISTERED
// check: fail safety -DFAULTS=1 -DNO_EPOCH_FENCING
// check: fail safety -DFAULTS=1 -DDAMAGE -DSKIPPED_DAMAGED_LOGS
// check: fail safety -DFAULTS=1 -DDAMAGE -DUNPROBED_SUCCESSOR
// check: fail safety -DFAULTS=2 -DDISK_FAULTS=0 -DWRITES=0 -DDELETION -DUNRANKED_START_OFFSET

/*
 * One partition with three replicas and min.insync.replicas=2: replication, ISR changes, fencing,
 * and the recovery from crashes, power losses, wipes and rollbacks. DAMAGE adds unreadable ranges
 * and their repair, and DELETION adds one DeleteRecords request, on disks without faults.
 * UNREGISTRATION lets an operator unregister one stopped broker at a time.
 *
 * Safety:
 *   - A replica that acknowledged a committed record as an ISR member, and has kept its disk,
 *     never discards it, and every later leader has it. After an election that is marked as
 *     unclean, it saves the record instead.
 *   - Every later leader has applied an acknowledged deletion.
 *   - Each leader epoch is led once.
 *   - A leader commits no record that it received after its successor began to lead.
 * Liveness: once the faults end, the partition commits all its records, unless IS_EXCUSED.
 *
 * Abstractions:
 *   - The controller is one atomic state: quorum.pml covers its log. Brokers apply it with any
 *     delay, and may skip states.
 *   - Records get ascending ids, so a log is a bit set. Followers truncate to the common prefix,
 *     which the reconciliation by leader epoch finds.
 *   - There is one moment at which the disks are copied, and any of them can return to that copy.
 *     A WAL position is therefore one bit: at the copy, or beyond it.
 *   - Messages are implicit, except for the acknowledgements and the ISR proposal, which survive
 *     their senders. An election reads its answers at once.
 *   - An unreadable range holds only records that another replica can read, and a start offset is
 *     one bit. Operators' elections and a loss of metadata are not modeled.
 *   - The ELR may be released at any moment at which the ISR has its minimum size, even if the
 *     leader is dead. That includes every delay of a confirmation.
 *
 * The flags below each break one rule, to show that the checks can fail:
 *   TIMEOUT_RULE          the rule of release 0.1.0: no proofs, and two ELR members suffice
 *   NO_FORMER_MEMBERS     a released ELR member is forgotten at once, as in KIP-966
 *   NO_JOIN_POSITION      the WAL position of a replica that joins the ISR is not recorded
 *   NO_ELECTED_POSITION   nor is that of a replica that an election takes from outside the ELR
 *   NO_CONFIRMED_POSITION former members are forgotten without recording the ISR's WAL positions
 *   STALE_COMMIT_BOUND    the commit bound is kept when the ISR grows
 *   PROOF_OF_ANY_PROCESS  a clean shutdown verifies a disk that was restored afterwards
 *   UNVERIFIED_SUCCESSOR  an ELR member that has restarted without a proof replaces a leader
 *   NO_EPOCH_FENCING      a follower accepts a leader whose epoch it knows to have ended
 *   SKIPPED_DAMAGED_LOGS  an election ignores a damaged log that reaches further than the winner
 *   UNPROBED_SUCCESSOR    an ELR member replaces a leader although its log is being copied again
 *   UNRANKED_START_OFFSET an election ignores start offsets
 *   FORGOTTEN_UNREGISTERED a partition that has a leader forgets an unregistered candidate
 */

#ifndef FAULTS
#define FAULTS 2 /* stops of any set of brokers, false fencings, ISR shrinks and handovers */
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef DISK_FAULTS
#define DISK_FAULTS (3 * FAULTS) /* wipes and rollbacks */
#endif

#define ALL 7
#define NO_LEADER 3
#define BIT(r) (1 << (r))
#define HAS(bits, r) (((bits) >> (r)) & 1)
#define COUNT(bits) (HAS(bits, 0) + HAS(bits, 1) + HAS(bits, 2))
#define LOWEST_BIT(bits) ((bits) & (0 - (bits)))
#define FIRST(bits) (HAS(bits, 0) -> 0 : (HAS(bits, 1) -> 1 : (HAS(bits, 2) -> 2 : NO_LEADER)))
#define COMMON_PREFIX(a, b) ((a) & (LOWEST_BIT((a) ^ (b)) - 1))
#define POSITION(r) (4 * caughtUpEpoch[r] + COUNT(records[r]))

/* How a broker's last process ended, which decides where its final WAL position is known. */
#define POWER_LOSS 0
#define CRASH 1
#define CLEAN_SHUTDOWN 2

/* What happened to its disk. */
#define INTACT 0
#define ROLLED_BACK 1
#define WIPED 2
#define DAMAGED 3

/* The controller. */
byte leader = 0, leaderEpoch = 1;
byte isr = ALL, elr, unverified, unfenced = ALL;
byte unregistered;
byte recordedPositions; /* one bit for each broker, like walPositions */
byte commitBound;       /* a POSITION, or 0 */
byte proposal;          /* the ISR of a proposal that can still pass its compare-and-set, or 0 */
byte proposedPositions; /* the WAL positions that it records */
bool proposalForgets;   /* it has the positions of all members, so former members are forgotten */

/* Disks. */
byte records[3], caughtUpEpoch[3] = 1;
byte walPositions;
byte unreadable, lostTail; /* the damage marks, one bit for each broker */
byte deleted;              /* the brokers that have raised their start offset */
bool hasImage;
byte imageRecords[3], imageEpoch[3];
byte imageOfEarlierProcess;

/* Processes. */
byte running = ALL;
bool isLeaderCurrent = true;       /* the leader has applied the partition's latest state */
byte knownEpoch[3] = 1;
byte leading = 1;                  /* leads in its knownEpoch */
byte viewIsr[3], awaited[3];       /* awaited: the maximal ISR and the ELR */
byte takeoverRecords[3], committedRecords[3];
byte acks[9];                      /* [3 * leader + follower]: ACKED and the synced records */
#define ACKED 8

/* The environment, and the history that the properties need. */
byte faultCount, writeCount, diskFaultCount;
byte absent;      /* brokers that never return */
bool lostPower;
byte faulty;      /* brokers that have lost data, and have not been in the ISR since */
byte holders[3];  /* by broker: the committed records that it must keep */
byte lateRecords; /* received by a leader whose successor already led */
byte startedEpoch = 1;
bool isDeletionAcked;

/* Temporaries. An inline that ends with a loop needs a final skip inside a d_step. */
hidden byte i, best, bits, previous, isVerified, isNoticed;

inline checkRecords() {
  for (i : 0 .. 2) {
    assert((holders[i] & ~records[i]) == 0);
    assert(leader == NO_LEADER || !HAS(leading, leader) || knownEpoch[leader] != leaderEpoch ||
           (holders[i] & ~records[leader]) == 0)
  }
  assert(!isDeletionAcked || leader == NO_LEADER || HAS(deleted, leader))
}

inline writeWal(r) {
  walPositions = walPositions | (hasImage -> BIT(r) : 0)
}

inline stopLeading(r) {
  leading = leading & ~BIT(r);
  viewIsr[r] = 0; awaited[r] = 0; takeoverRecords[r] = 0; committedRecords[r] = 0;
  acks[3 * r] = 0; acks[3 * r + 1] = 0; acks[3 * r + 2] = 0
}

inline learnEpoch(r) {
  if
  :: knownEpoch[r] < leaderEpoch -> stopLeading(r); knownEpoch[r] = leaderEpoch
  :: else
  fi
}

/* ---- The controller ---- */

inline advancePartitionEpoch() {
  isLeaderCurrent = false;
  proposal = 0
}

/* PartitionTransitions.changeIsr */
inline changeIsr(newLeader, newIsr) {
  previous = isr | elr;
  isr = newIsr;
  elr = previous & ~isr;
  unverified = unverified & ~isr;
  faulty = faulty & ~(isr & running);
  leaderEpoch = leaderEpoch + (newLeader != leader -> 1 : 0);
  leader = newLeader;
#ifndef STALE_COMMIT_BOUND
  commitBound = (COUNT(isr) > 1 -> 0 : commitBound);
#endif
  advancePartitionEpoch()
}

/* IsrChanges */
inline commitProposal() {
  bits = proposedPositions;
#ifdef NO_JOIN_POSITION
  bits = bits & isr;
#endif
#ifdef NO_CONFIRMED_POSITION
  bits = bits & ~isr;
#endif
  recordedPositions = recordedPositions | bits;
  elr = (proposalForgets -> 0 : elr);
  unverified = (proposalForgets -> 0 : unverified);
  bits = proposal;
  best = leader;
  changeIsr(best, bits)
}

/* BrokerTransitions.updatePartition */
inline fenceBroker(r) {
  unfenced = unfenced & ~BIT(r);
  if
  :: HAS(isr, r) ->
     bits = isr & ~BIT(r);
     best = (leader == r -> FIRST(bits) : leader);
     changeIsr(best, bits)
  :: else -> proposal = (HAS(proposal, r) -> 0 : proposal);
     /* A proposal with an ineligible member consumes the partition epoch. */
     isLeaderCurrent = isLeaderCurrent && !HAS(awaited[leader], r)
  fi
}

inline releaseElr() {
#ifndef NO_FORMER_MEMBERS
  unverified = unverified | elr;
#else
  unverified = 0;
#endif
  elr = 0;
  advancePartitionEpoch()
}

/* OperatorElections.planUnregistration */
#ifdef UNREGISTRATION
#define MAY_UNREGISTER(r) (unregistered == 0 && !HAS(running | unfenced, r))
#else
#define MAY_UNREGISTER(r) false
#endif

inline unregisterBroker(r) {
  unregistered = BIT(r);
  if
  :: HAS(elr, r) -> elr = elr & ~BIT(r); unverified = unverified | BIT(r); advancePartitionEpoch()
  :: else
  fi;
#ifdef FORGOTTEN_UNREGISTERED
  unverified = unverified & ~(leader == NO_LEADER -> 0 : BIT(r));
#endif
  skip
}

/* Registrations. The new process serves once it has applied its registration. */
inline registerBroker(r) {
  isNoticed = isNoticed && !HAS(unregistered, r);
  unregistered = unregistered & ~BIT(r);
  fenceBroker(r);
  elr = elr & ~(isNoticed -> BIT(r) : 0);
  unverified = (isNoticed -> unverified & ~BIT(r) : unverified | (isVerified -> 0 : elr & BIT(r)));
  advancePartitionEpoch();
  recordedPositions = (recordedPositions & ~BIT(r)) | (walPositions & BIT(r));
  imageOfEarlierProcess = imageOfEarlierProcess | (hasImage -> BIT(r) : 0);
  running = running | BIT(r);
  unfenced = unfenced | BIT(r);
  knownEpoch[r] = leaderEpoch
}

/* RecoveryRule */
#define ANSWERED \
  (running & unfenced & ((knownEpoch[0] == leaderEpoch) + 2 * (knownEpoch[1] == leaderEpoch) + \
                       4 * (knownEpoch[2] == leaderEpoch)))
#define REACHES_BOUND(r) (commitBound != 0 && POSITION(r) >= commitBound)
#define UNDAMAGED (ALL & ~(unreadable | lostTail))
#define INTACT_ELR (ANSWERED & UNDAMAGED & elr)
#define IS_PROVEN(r) (HAS(INTACT_ELR, r) && (!HAS(unverified, r) || REACHES_BOUND(r)))
#define HAS_ALL_ANSWERS (INTACT_ELR != 0 && ((elr | unverified) & ~ANSWERED & ~unregistered) == 0)
#ifdef UNRANKED_START_OFFSET
#define RANK(r) (4 * POSITION(r) + 2 * HAS(UNDAMAGED, r))
#else
#define RANK(r) (4 * POSITION(r) + 2 * HAS(UNDAMAGED, r) + HAS(deleted, r))
#endif
#ifdef SKIPPED_DAMAGED_LOGS
#define COMPARED (ANSWERED & UNDAMAGED)
#else
#define COMPARED ANSWERED
#endif
#define OUTRANKS(a, b) (HAS(COMPARED, a) && RANK(a) > RANK(b))
#define IS_BEST(r) (HAS(COMPARED, r) && !OUTRANKS(0, r) && !OUTRANKS(1, r) && !OUTRANKS(2, r))
#ifdef TIMEOUT_RULE
#define MAY_COMPARE (HAS_ALL_ANSWERS || COUNT(ANSWERED & elr) >= 2)
#define MAY_RECORD_BOUND false
#else
#define MAY_COMPARE HAS_ALL_ANSWERS
#define MAY_RECORD_BOUND \
  (isLeaderCurrent && COUNT(isr) < 2 && elr != 0 && \
   commitBound == 0)
#endif

/* RecoveryRule.createElection */
inline electLeader(r) {
  bits = BIT(r);
  for (i : 0 .. 2) {
    holders[i] = (!IS_PROVEN(r) && (unverified & unregistered) != 0 -> 0 : holders[i]);
    bits = bits | (HAS(ANSWERED & UNDAMAGED, i) && RANK(i) >= RANK(r) -> BIT(i) : 0)
  }
#ifndef NO_ELECTED_POSITION
  recordedPositions = recordedPositions | (walPositions & bits & ~elr);
#endif
  changeIsr(r, bits)
}

/* DisconnectedLeaderMoves. Links are not modeled, so the move can happen at any moment. */
#ifdef UNVERIFIED_SUCCESSOR
#define SUCCESSORS (elr & unfenced)
#elif defined(UNPROBED_SUCCESSOR)
#define SUCCESSORS (elr & unfenced & ~unverified)
#else
#define AT_BOUND (REACHES_BOUND(0) + 2 * REACHES_BOUND(1) + 4 * REACHES_BOUND(2))
#define SUCCESSORS (elr & unfenced & (~unverified | AT_BOUND) & UNDAMAGED)
#endif
#ifdef DAMAGE
#define MOVE_FAULTS 0 /* so that a move can follow the stop that damages a disk */
#else
#define MOVE_FAULTS 1
#endif
#define MAY_REPLACE_LEADER(r) (leader != NO_LEADER && COUNT(isr) < 2 && HAS(SUCCESSORS, r))

/* ---- Brokers ---- */

inline applyMetadata(r) {
  learnEpoch(r);
  isLeaderCurrent = isLeaderCurrent || leader == r;
  if
  :: leader == r && !HAS(leading, r) ->
     assert(startedEpoch < leaderEpoch);
     startedEpoch = leaderEpoch;
     leading = leading | BIT(r);
     takeoverRecords[r] = records[r];
     caughtUpEpoch[r] = leaderEpoch;
     lostTail = lostTail & ~BIT(r);
     writeWal(r)
  :: else
  fi;
  viewIsr[r] = (leader == r -> isr : 0);
  awaited[r] = (leader == r -> isr | elr : 0)
}

inline appendRecord(l) {
  records[l] = records[l] | BIT(writeCount);
  lateRecords = lateRecords | (knownEpoch[l] < startedEpoch -> BIT(writeCount) : 0);
  writeCount++;
  writeWal(l)
}

#ifdef NO_EPOCH_FENCING
#define ACCEPTS(l, f) true
#else
#define ACCEPTS(l, f) (knownEpoch[l] >= knownEpoch[f])
#endif
#define MAY_REPLICATE(l, f) \
  (HAS(leading, l) && HAS(running & ~unreadable, f) && ACCEPTS(l, f) && \
   (records[f] != records[l] || HAS(deleted, f) != HAS(deleted, l) || \
    acks[3 * l + f] != (ACKED | records[l])))

inline followLeader(l, f) {
  if
  :: knownEpoch[f] < knownEpoch[l] -> stopLeading(f); knownEpoch[f] = knownEpoch[l]
  :: else
  fi
}

/*
 * The follower truncates, or appends one record. It acknowledges once it has caught up. Both take
 * the higher start offset.
 */
inline replicateOnce(l, f) {
  followLeader(l, f);
  deleted = deleted | ((deleted & (BIT(l) | BIT(f))) != 0 -> BIT(l) | BIT(f) : 0);
  bits = COMMON_PREFIX(records[f], records[l]);
  records[f] = (bits != records[f] -> bits : bits | LOWEST_BIT(records[l] & ~bits));
  if
  :: (takeoverRecords[l] & ~records[f]) == 0 ->
     caughtUpEpoch[f] = knownEpoch[l];
     lostTail = lostTail & ~BIT(f);
     acks[3 * l + f] = ACKED | records[f]
  :: else
  fi;
  writeWal(f)
}

/* PushSession.startRepairIfRequested. The follower may be in the ELR, and stays there. */
#define MAY_EMPTY(l, f) \
  (HAS(leading & ~unreadable, l) && HAS(running & unreadable & ~viewIsr[l], f) && ACCEPTS(l, f))

inline emptyLog(l, f) {
  followLeader(l, f);
  assert((holders[f] & ~records[l]) == 0);
  records[f] = 0; caughtUpEpoch[f] = 0; holders[f] = 0; acks[3 * l + f] = 0;
  unreadable = unreadable & ~BIT(f);
  lostTail = lostTail | BIT(f);
  writeWal(f)
}

#define SYNCED_BY(l, f) (l == f || !HAS(awaited[l], f) -> ACKED | records[l] : acks[3 * l + f])
#define SYNCED(l) (SYNCED_BY(l, 0) & SYNCED_BY(l, 1) & SYNCED_BY(l, 2))
#define MAY_COMMIT(l) \
  (HAS(leading, l) && COUNT(viewIsr[l]) >= 2 && (SYNCED(l) & ACKED) && \
   (SYNCED(l) & ~ACKED & ~committedRecords[l]) != 0)

inline commitRecords(l) {
  committedRecords[l] = SYNCED(l) & ~ACKED;
  assert((committedRecords[l] & ~takeoverRecords[l] & lateRecords) == 0);
  for (i : 0 .. 2) {
    holders[i] = holders[i] | (HAS(viewIsr[l] & ~faulty, i) -> committedRecords[l] & records[i] : 0)
  }
  skip
}

#ifdef DELETION
#define MAY_DELETE(l) (HAS(leading, l) && COUNT(viewIsr[l]) >= 2 && !isDeletionAcked)
#else
#define MAY_DELETE(l) false
#endif
#define MAY_ACK_DELETION(l) (MAY_DELETE(l) && (SYNCED(l) & ACKED) && (awaited[l] & ~deleted) == 0)

#define MAY_PROPOSE(l) (leader == l && isLeaderCurrent && proposal == 0)
#define MAY_ADD(l, f) \
  (MAY_PROPOSE(l) && HAS(running & unfenced & ~isr, f) && caughtUpEpoch[f] == knownEpoch[l] && \
   (!isDeletionAcked || HAS(deleted, f)) && \
   (committedRecords[l] & ~records[f]) == 0 && acks[3 * l + f] == (ACKED | records[f]))

/* IsrState.getSyncedWalPosition */
#define HAS_POSITION(l, f) \
  (l == f || ((acks[3 * l + f] & ACKED) && (committedRecords[l] & ~acks[3 * l + f]) == 0))
#define WITH_POSITION(l) (HAS_POSITION(l, 0) + 2 * HAS_POSITION(l, 1) + 4 * HAS_POSITION(l, 2))
#define FORGETS(l, members) \
  (COUNT(members) >= 2 && ((elr | unverified) & ~(members)) != 0 && \
   ((members) & ~WITH_POSITION(l)) == 0)

inline proposeIsr(l, newIsr) {
  proposal = newIsr;
  proposalForgets = FORGETS(l, proposal);
  proposedPositions = walPositions & proposal & (proposalForgets -> ALL : ~isr);
  awaited[l] = awaited[l] | proposal
}

/* ---- Faults ---- */

#define HAS_UNSYNCED(r) \
  (HAS(leading, r) && records[r] != (takeoverRecords[r] | committedRecords[r]))

/* A leader may have sent a record that it had not synced. */
inline stopBrokers(victims, losesTail) {
  faultCount++;
  for (i : 0 .. 2) {
    if
    :: HAS(victims, i) ->
       records[i] =
         (losesTail && HAS_UNSYNCED(i) -> takeoverRecords[i] | committedRecords[i] : records[i]);
       stopLeading(i);
       running = running & ~BIT(i);
       isLeaderCurrent = isLeaderCurrent && leader != i;
       knownEpoch[i] = 0
    :: else
    fi
  }
  skip
}

inline copyDisks() {
  hasImage = true;
  for (i : 0 .. 2) {
    imageRecords[i] = records[i];
    imageEpoch[i] = caughtUpEpoch[i]
  }
  skip
}

/*
 * IncarnationHistory and DiskCheck. Nothing reads a stopped broker's state, so the cause of the
 * stop and the disk fault are chosen here. A copy of the disk has no record of a later clean
 * shutdown, and names no later process, whose position in shared memory is then ignored.
 */
inline restartBroker(r, cause, disk) {
  isVerified = cause != POWER_LOSS && (disk == INTACT || disk == DAMAGED);
  isNoticed = disk == WIPED ||
              (disk == ROLLED_BACK &&
               (HAS(recordedPositions, r) || (cause == CRASH && !HAS(imageOfEarlierProcess, r))));
#ifdef PROOF_OF_ANY_PROCESS
  isVerified = cause != POWER_LOSS;
#endif
#ifdef TIMEOUT_RULE
  isVerified = false;
#endif
#ifdef LIVENESS
  lostPower = lostPower || cause == POWER_LOSS;
#endif
#if DISK_FAULTS < 3 * FAULTS
  diskFaultCount = diskFaultCount + (disk != INTACT);
#endif
  if
  :: disk == DAMAGED -> unreadable = unreadable | BIT(r)
  :: disk == ROLLED_BACK || disk == WIPED ->
     unreadable = unreadable & ~BIT(r);
     lostTail = lostTail & ~BIT(r);
     imageRecords[r] = (disk == WIPED -> 0 : imageRecords[r]);
     imageEpoch[r] = (disk == WIPED -> 0 : imageEpoch[r]);
     records[r] = imageRecords[r];
     caughtUpEpoch[r] = imageEpoch[r];
     walPositions = walPositions & ~BIT(r);
     faulty = faulty | BIT(r);
     holders[r] = 0
  :: else
  fi;
  registerBroker(r)
}

/* ---- Reductions, which merge states that have the same future ---- */

#define EPOCH_BIT(epoch) (1 << (epoch))
#define RENUMBER(epoch) epoch = epoch - (epoch > gap)
hidden int usedEpochs;
hidden byte gap;

/* Only the order of epochs matters. Epoch 0 stands for none. */
inline renumberEpochs() {
  usedEpochs = EPOCH_BIT(leaderEpoch) | EPOCH_BIT(startedEpoch) | EPOCH_BIT(commitBound / 4);
  for (i : 0 .. 2) {
    usedEpochs = usedEpochs | EPOCH_BIT(knownEpoch[i]) | EPOCH_BIT(caughtUpEpoch[i]) |
                 EPOCH_BIT(imageEpoch[i])
  }
  gap = leaderEpoch;
  do
  :: gap > 0 && !HAS(usedEpochs, gap) ->
     RENUMBER(leaderEpoch); RENUMBER(startedEpoch);
     commitBound = commitBound - 4 * (commitBound / 4 > gap);
     for (i : 0 .. 2) {
       RENUMBER(knownEpoch[i]); RENUMBER(caughtUpEpoch[i]); RENUMBER(imageEpoch[i])
     }
     gap--
  :: gap > 0 && HAS(usedEpochs, gap) -> gap--
  :: else -> break
  od
}

/* A broker that never stops again is never rolled back. */
inline dropUnusedImages() {
  bits = (faultCount == FAULTS -> running : 0) | (diskFaultCount == DISK_FAULTS -> ALL : 0);
  walPositions = walPositions & ~bits;
  proposedPositions = (proposal == 0 -> 0 : proposedPositions & ~bits);
  proposalForgets = proposalForgets && proposal != 0;
  recordedPositions = recordedPositions & ~bits;
  imageOfEarlierProcess = imageOfEarlierProcess & ~bits;
  hasImage = hasImage && bits != ALL;
  for (i : 0 .. 2) {
    imageRecords[i] = (HAS(bits, i) -> 0 : imageRecords[i]);
    imageEpoch[i] = (HAS(bits, i) -> 0 : imageEpoch[i])
  }
}

/* ---- The steps ---- */

#define MAY_FAIL (faultCount < FAULTS)
#define MAY_STOP(victims) (MAY_FAIL && (victims & ~running) == 0)
#define MAY_RESTART(r) (!HAS(running | absent, r))
#define MAY_LOSE_DATA(r) (MAY_RESTART(r) && diskFaultCount < DISK_FAULTS)
#define MAY_ROLL_BACK(r) (MAY_LOSE_DATA(r) && HAS(walPositions, r))
#ifdef DAMAGE
#define MAY_DAMAGE(r) MAY_LOSE_DATA(r)
#else
#define MAY_DAMAGE(r) false
#endif

#define STOP_STEPS(victims) \
  :: d_step { MAY_STOP(victims) -> stopBrokers(victims, false) } \
  :: d_step { MAY_STOP(victims) && (victims & leading) != 0 -> stopBrokers(victims, true) }

#define RESTART_STEPS(r, cause) \
  :: d_step { MAY_RESTART(r) -> restartBroker(r, cause, INTACT) } \
  :: d_step { MAY_DAMAGE(r) -> restartBroker(r, cause, DAMAGED) } \
  :: d_step { MAY_ROLL_BACK(r) -> restartBroker(r, cause, ROLLED_BACK) }

#define PAIR_STEPS(l, f) \
  :: d_step { MAY_REPLICATE(l, f) -> replicateOnce(l, f) } \
  :: d_step { MAY_EMPTY(l, f) -> emptyLog(l, f) } \
  :: d_step { MAY_ADD(l, f) -> proposeIsr(l, isr | BIT(f)) } \
  :: d_step { MAY_FAIL && MAY_PROPOSE(l) && HAS(isr, f) -> faultCount++; proposeIsr(l, isr & ~BIT(f)) }

#ifdef LIVENESS
#define MAY_STAY_DOWN(r) (absent == 0 && !HAS(running, r))
#else
#define MAY_STAY_DOWN(r) false
#endif

#define BROKER_STEPS(r) \
  :: d_step { HAS(running, r) && (knownEpoch[r] < leaderEpoch || (leader == r && !isLeaderCurrent)) -> \
              applyMetadata(r) } \
  :: d_step { HAS(leading, r) && COUNT(viewIsr[r]) >= 2 && writeCount < WRITES -> appendRecord(r) } \
  :: d_step { MAY_COMMIT(r) -> commitRecords(r) } \
  :: d_step { MAY_PROPOSE(r) && FORGETS(r, isr) -> proposeIsr(r, isr) } \
  :: d_step { MAY_DELETE(r) && !HAS(deleted, r) -> deleted = deleted | BIT(r) } \
  :: d_step { MAY_ACK_DELETION(r) -> isDeletionAcked = true } \
  :: d_step { HAS(running & unreadable, r) -> unreadable = unreadable & ~BIT(r) } \
  :: d_step { HAS(unfenced & ~running, r) -> fenceBroker(r) } \
  :: d_step { HAS(running & ~unfenced, r) -> unfenced = unfenced | BIT(r) } \
  :: d_step { leader == NO_LEADER && (IS_PROVEN(r) || (MAY_COMPARE && IS_BEST(r))) -> electLeader(r) } \
  :: d_step { MAY_FAIL && HAS(running & isr, r) -> faultCount++; fenceBroker(r) } \
  :: d_step { MAY_FAIL && HAS(isr, r) && leader != r -> faultCount++; bits = isr; changeIsr(r, bits) } \
  :: d_step { faultCount + MOVE_FAULTS <= FAULTS && MAY_REPLACE_LEADER(r) -> \
              faultCount = faultCount + MOVE_FAULTS; changeIsr(r, BIT(r)) } \
  RESTART_STEPS(r, POWER_LOSS) RESTART_STEPS(r, CRASH) RESTART_STEPS(r, CLEAN_SHUTDOWN) \
  :: d_step { MAY_LOSE_DATA(r) -> restartBroker(r, POWER_LOSS, WIPED) } \
  :: d_step { MAY_UNREGISTER(r) -> unregisterBroker(r) } \
  :: d_step { MAY_STAY_DOWN(r) -> absent = BIT(r) }

active proctype partition() {
  d_step { viewIsr[0] = ALL; awaited[0] = ALL }
  do
  :: atomic {
  if
  BROKER_STEPS(0) BROKER_STEPS(1) BROKER_STEPS(2)
  PAIR_STEPS(0, 1) PAIR_STEPS(0, 2) PAIR_STEPS(1, 0) PAIR_STEPS(1, 2) PAIR_STEPS(2, 0) PAIR_STEPS(2, 1)
  STOP_STEPS(1) STOP_STEPS(2) STOP_STEPS(3) STOP_STEPS(4) STOP_STEPS(5) STOP_STEPS(6) STOP_STEPS(7)
  :: d_step { proposal != 0 -> commitProposal() }
  :: d_step { elr != 0 && COUNT(isr) >= 2 -> releaseElr() }
  :: d_step { MAY_RECORD_BOUND ->
              commitBound = 4 * leaderEpoch + COUNT(takeoverRecords[leader] | committedRecords[leader]) }
  :: d_step { diskFaultCount < DISK_FAULTS && !hasImage && MAY_FAIL && UNDAMAGED == ALL -> copyDisks() }
  /* Under weak fairness, SPIN finds no cycle in a process that blocks here. */
  :: else -> skip
  fi;
  d_step { checkRecords(); dropUnusedImages(); renumberEpochs(); skip }
  }
  od
}

#ifdef LIVENESS
/* A broker stays down while another lacks a proof, or two disks have lost data. */
#define IS_EXCUSED (diskFaultCount > 1 || (absent != 0 && (lostPower || diskFaultCount > 0)))
#define IS_WRITABLE \
  (isLeaderCurrent && isr == ALL - absent && \
   writeCount == WRITES && committedRecords[leader] == records[leader])
ltl recovers { <>[] (IS_EXCUSED || IS_WRITABLE) }
#endif
