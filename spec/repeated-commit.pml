// check: pass safety
// check: fail safety -DCHECKED_COMMIT_KEEPS_EPOCH
// check: fail safety -DCHECKED_COMMIT_KEEPS_EPOCH -DANSWERS_STORED_OUTCOME
// check: fail safety -DRETRY_IGNORES_OUTCOME
// check: fail safety -DREFUSES_NEW_EPOCH

/*
 * One producer, of either protocol. An unclean election returns its coordinator once to any earlier
 * state. The producer repeats its commit until it has an answer, and Java 4 may then send
 * InitProducerId with its identity, and report that answer as the commit's.
 *
 * Properties: the producer is told of a success only if its current transaction is committed, and it
 * is not told of a failure if the coordinator has committed that transaction after the election.
 * Omitted: the participants, whose checks pass only for the producer's transaction (commit-check.pml),
 * the markers, and successors (orphans.pml).
 * Classes: TransactionCoordinator, StoredTransaction.
 */
#define TRANSACTION_COUNT 3
#define NONE 0

mtype = { EMPTY, ONGOING, COMMITTED, ABORTED, IDLE, WRITING, COMMITTING, CLAIMING, STOPPED };

/* The coordinator, and the state that the election restores. */
mtype phase = EMPTY, savedPhase;
byte epoch = 1, previousEpoch, number, savedEpoch, savedPreviousEpoch, savedNumber;
bool hasHadElection;

/* The producer. */
mtype step = IDLE;
byte producerEpoch = 1, producerNumber;
bool usesVersion2;

/* Known only to the properties: the fate of the producer's current transaction. */
bool isCommitted, isCommittedAfterElection;

#ifdef RETRY_IGNORES_OUTCOME
#define IS_RETRY (producerEpoch == previousEpoch)
#else
#define IS_RETRY (producerEpoch == previousEpoch && phase == COMMITTED)
#endif

inline prepareOutcome(outcome, incrementsEpoch) {
  phase = outcome;
  previousEpoch = (incrementsEpoch -> epoch : NONE);
  epoch = (incrementsEpoch -> epoch + 1 : epoch)
}

inline answerSuccess() {
  assert(isCommitted);
  if
  :: skip /* The response is lost. */
  :: producerEpoch = (usesVersion2 -> epoch : producerEpoch); step = IDLE
  :: !usesVersion2 && hasHadElection -> step = CLAIMING
  fi
}

inline answerFenced() {
  assert(!isCommittedAfterElection);
  step = STOPPED
}

active proctype cluster() {
  if :: usesVersion2 = true :: skip fi;
  do
  /* After the election, no epoch of this producer id begins a transaction. */
  :: atomic { step == IDLE && !hasHadElection && number < TRANSACTION_COUNT ->
       number++; previousEpoch = NONE;
       phase = ONGOING;
       producerNumber = number;
       isCommitted = false;
       step = WRITING }
  :: atomic { step == WRITING && !hasHadElection && phase == ONGOING ->
       prepareOutcome(ABORTED, usesVersion2);
       producerEpoch = epoch;
       step = IDLE }
  /* A timeout, after which the producer may still claim its identity. */
  :: atomic { phase == ONGOING -> prepareOutcome(ABORTED, true) }
  :: atomic { step == WRITING -> step = COMMITTING }
  /* EndTxn. */
  :: atomic { step == COMMITTING ->
       if
       :: producerEpoch != epoch ->
          if :: IS_RETRY -> answerSuccess() :: else -> answerFenced() fi
       :: producerEpoch == epoch && phase == ONGOING && !hasHadElection ->
          prepareOutcome(COMMITTED, usesVersion2);
          isCommitted = true;
          answerSuccess()
       :: producerEpoch == epoch && phase == ONGOING && hasHadElection ->
          if
          :: number == producerNumber ->
#ifdef CHECKED_COMMIT_KEEPS_EPOCH
             prepareOutcome(COMMITTED, usesVersion2);
#else
             prepareOutcome(COMMITTED, true);
#endif
             isCommitted = true;
             isCommittedAfterElection = true;
             answerSuccess()
          :: prepareOutcome(ABORTED, true); answerFenced()
          fi
       :: else ->
          if
#ifdef ANSWERS_STORED_OUTCOME
          :: phase == COMMITTED && !usesVersion2 -> answerSuccess()
#else
          :: phase == COMMITTED && !usesVersion2 && !hasHadElection -> answerSuccess()
#endif
          :: else -> answerFenced()
          fi
       fi }
  /* InitProducerId. */
  :: atomic { step == CLAIMING ->
       if
#if defined(ANSWERS_STORED_OUTCOME)
       :: phase == COMMITTED -> assert(isCommitted); step = STOPPED
#elif !defined(REFUSES_NEW_EPOCH)
       :: IS_RETRY -> assert(isCommitted); step = STOPPED
#endif
       :: else -> answerFenced()
       fi }
  :: atomic { !hasHadElection ->
       savedPhase = phase; savedEpoch = epoch;
       savedPreviousEpoch = previousEpoch; savedNumber = number }
  :: atomic { !hasHadElection && savedEpoch != NONE ->
       phase = savedPhase; epoch = savedEpoch;
       previousEpoch = savedPreviousEpoch; number = savedNumber;
       hasHadElection = true }
  od
}
