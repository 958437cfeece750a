// check: pass safety
// check: fail safety -DREUSES_PRODUCER_ID
// check: fail safety -DOUTDATED_PRODUCER_CONTINUES
// check: fail safety -DUNVERIFIED_ABORT
// check: fail safety -DABORT_IGNORES_LATER_TRANSACTION

/*
 * One transactional id of the original protocol, and one partition. An unclean election returns the
 * coordinator once to an earlier state. The partition's leader may at any time ask the coordinator
 * about an open transaction, and the answer is delayed at will.
 *
 * Properties: no two transactions share a producer id, epoch and number. A marker ends only its own
 * transaction, and the leader aborts none that the coordinator has open.
 * Omitted: delayed batches and markers (markers.pml), and the partition's own elections.
 * Classes: TransactionCoordinator, OrphanedTransactions.
 */
#define ID_COUNT 3
#define EPOCH_COUNT 2
#define NUMBER_COUNT 3
#define NONE 0

mtype = { IDLE, REQUESTED, ANSWERED };

/* The coordinator, and the state that the election restores. */
byte producerId = 1, epoch, number;
bool isOngoing, isOutdated;
byte savedId, savedEpoch, savedNumber;
bool savedIsOngoing, hasHadElection;

/* Brokers issue producer ids independently of the log. */
byte lastIssuedId = 1;

/* A transaction's key, which is never NONE. */
#define KEY (((producerId - 1) * EPOCH_COUNT + epoch) * NUMBER_COUNT + number)
bool isKeyUsed[ID_COUNT * EPOCH_COUNT * NUMBER_COUNT + 1];

/* The partition's open transaction of each producer id, and the leader's question. */
byte openKey[ID_COUNT + 1];
mtype question = IDLE;
byte askedId, askedKey;

inline endQuestion() {
  question = IDLE;
  askedId = NONE;
  askedKey = NONE
}

#ifdef OUTDATED_PRODUCER_CONTINUES
#define MAY_JOIN true
#else
#define MAY_JOIN (!isOutdated)
#endif

active proctype cluster() {
  do
  /* InitProducerId. */
  :: atomic { !isOngoing && lastIssuedId < ID_COUNT && isOutdated ->
#ifdef REUSES_PRODUCER_ID
       epoch = (epoch + 1 < EPOCH_COUNT -> epoch + 1 : epoch);
#else
       lastIssuedId++;
       producerId = lastIssuedId;
       epoch = 0;
#endif
       isOutdated = false }
  :: atomic { !isOngoing && !isOutdated && epoch + 1 < EPOCH_COUNT -> epoch++ }
  :: atomic { !isOngoing && MAY_JOIN && number < NUMBER_COUNT ->
       number++;
       isOngoing = true;
       assert(!isKeyUsed[KEY]);
       isKeyUsed[KEY] = true }
  /* A verified batch. */
  :: atomic { isOngoing && MAY_JOIN ->
       assert(openKey[producerId] == NONE || openKey[producerId] == KEY);
       openKey[producerId] = KEY }
  /* The marker, which is obsolete if a later transaction is open. */
  :: atomic { isOngoing ->
       assert(openKey[producerId] == NONE || openKey[producerId] >= KEY);
       openKey[producerId] = (openKey[producerId] == KEY -> NONE : openKey[producerId]);
       isOngoing = false }
  :: atomic { !hasHadElection ->
       savedId = producerId; savedEpoch = epoch; savedNumber = number; savedIsOngoing = isOngoing }
  :: atomic { !hasHadElection && savedId != NONE ->
       producerId = savedId; epoch = savedEpoch; number = savedNumber; isOngoing = savedIsOngoing;
       hasHadElection = true;
       isOutdated = true }
  :: atomic { question == IDLE ->
       select(askedId : 1 .. ID_COUNT);
       askedKey = openKey[askedId];
       if
       :: askedKey == NONE -> endQuestion()
       :: else -> question = REQUESTED
       fi }
  :: atomic { question == REQUESTED ->
       if
#ifndef UNVERIFIED_ABORT
       :: isOngoing && producerId == askedId -> endQuestion()
       :: else -> question = ANSWERED
#else
       :: question = ANSWERED
#endif
       fi }
  :: atomic { question == ANSWERED ->
       if
#ifdef ABORT_IGNORES_LATER_TRANSACTION
       :: openKey[askedId] != NONE ->
#else
       :: openKey[askedId] == askedKey ->
#endif
          assert(!isOngoing || openKey[askedId] != KEY);
          openKey[askedId] = NONE
       :: else
       fi;
       endQuestion() }
  od
}
