// check: pass safety
// check: fail safety -DIGNORES_EPOCH
// check: fail safety -DNEVER_REUSED
// check: fail safety -DALWAYS_REUSED
// check: fail safety -DREUSED_AFTER_INCREMENT

/*
 * One transactional id and one partition. Each instance uses the original protocol or
 * transaction.version=2, and a resumed producer commits either without a new epoch. A transaction may
 * skip the partition. An unclean election returns the partition once to an earlier open transaction.
 *
 * Properties: a commit marker includes no other transaction's batches, and no batches are aborted
 * while their own commit marker is still to come.
 * Omitted: feature level 8, the coordinator's elections (repeated-commit.pml), and delayed or forgotten
 * markers (markers.pml).
 * Classes: StoredTransaction, CommittedEpoch, LeaderTransactions.
 */
#define TRANSACTION_COUNT 5
#define EPOCH_COUNT 6
#define NONE 0

mtype = { EMPTY, ONGOING, PREPARED, COMPLETE };

/* The coordinator. previousEpoch is that of previousProducer. */
mtype phase = EMPTY;
byte epoch = 1, previousEpoch, number;
bool reusesEpoch, isListed, isCommit;

/* The producer. A resumed one begins no transaction. */
bool usesVersion2, isResumed;

/* The log, and the one that an operator elects. openNumber is known only to the properties. */
byte openEpoch, openNumber, lastMarker;
byte savedEpoch, savedNumber, savedMarker;
bool hasHadElection, isInherited;

#define IS_NEXT_NUMBER (number == 1 || lastMarker == number - 1)
#define COMMITTED_EPOCH (previousEpoch == NONE -> epoch : previousEpoch)

#ifdef IGNORES_EPOCH
#define HAS_OTHER_EPOCH (epoch > openEpoch + 1)
#else
#define HAS_OTHER_EPOCH (COMMITTED_EPOCH != openEpoch)
#endif

#if defined(NEVER_REUSED)
#define REUSES_EPOCH false
#elif defined(ALWAYS_REUSED)
#define REUSES_EPOCH true
#elif defined(REUSED_AFTER_INCREMENT)
#define REUSES_EPOCH (phase != EMPTY)
#else
#define REUSES_EPOCH (phase != EMPTY && previousEpoch == NONE)
#endif

inline closeTransaction() {
  openEpoch = NONE;
  openNumber = NONE;
  isInherited = false
}

inline abortEarlierTransaction() {
  assert(openNumber != number);
  closeTransaction()
}

active proctype cluster() {
  do
  /* InitProducerId. */
  :: atomic { (phase == EMPTY || phase == COMPLETE) && epoch < EPOCH_COUNT ->
       epoch++; previousEpoch = NONE;
       phase = EMPTY;
       isResumed = false;
       if :: usesVersion2 = true :: usesVersion2 = false fi }
  :: atomic { (phase == EMPTY || phase == COMPLETE) && !isResumed && number < TRANSACTION_COUNT ->
       reusesEpoch = REUSES_EPOCH;
       number++; previousEpoch = NONE;
       phase = ONGOING;
       isListed = false }
  :: atomic { phase == ONGOING -> isListed = true }
  /* A batch. One of a later epoch than the open transaction's is refused. */
  :: atomic { phase == ONGOING && isListed && openEpoch == epoch ->
       if
       :: isInherited && !usesVersion2 && !IS_NEXT_NUMBER -> abortEarlierTransaction()
       :: else -> assert(openNumber == number)
       fi }
  :: atomic { phase == ONGOING && isListed && openEpoch == NONE ->
       lastMarker = (usesVersion2 -> lastMarker : number - 1);
       openEpoch = epoch;
       openNumber = number }
  /* EndTxn. */
  :: atomic { phase == ONGOING && epoch < EPOCH_COUNT ->
       if
       :: isCommit = false
       :: isCommit = true
       :: isCommit = true; isResumed = true
       fi;
       if
       :: usesVersion2 && !isResumed -> previousEpoch = epoch; epoch++
       :: else
       fi;
       phase = PREPARED }
  /* The marker. */
  :: atomic { phase == PREPARED ->
       if
       :: isListed ->
          if
          :: isCommit && openEpoch != NONE &&
               (HAS_OTHER_EPOCH || (reusesEpoch && isInherited && !IS_NEXT_NUMBER)) ->
             abortEarlierTransaction()
          :: else -> assert(!isCommit || openNumber == NONE || openNumber == number)
          fi;
          closeTransaction();
          lastMarker = number
       :: else
       fi;
       phase = COMPLETE }
  :: atomic { !hasHadElection && openEpoch != NONE ->
       savedEpoch = openEpoch; savedNumber = openNumber; savedMarker = lastMarker }
  :: atomic { !hasHadElection && savedEpoch != NONE ->
       openEpoch = savedEpoch; openNumber = savedNumber; lastMarker = savedMarker;
       hasHadElection = true;
       isInherited = true }
  od
}
