// check: pass safety
// check: fail safety -DNO_REPEATED_MARKER
// check: fail safety -DREPEAT_ONLY_IF_FORGOTTEN
// check: fail safety -DVERIFICATION_IGNORES_MARKERS
// check: pass safety -DUNCLEAN_ELECTION
// check: fail safety -DUNCLEAN_ELECTION -DREPEAT_ONLY_IF_FORGOTTEN
// check: fail safety -DUNCLEAN_ELECTION -DUNVERIFIED_CONTINUATION

/*
 * One producer's transactions in one partition, all with the same producer epoch. Batches,
 * verifications and markers are delayed at will, markers are repeated for ever, leaders change, and
 * the partition forgets the producer's last marker at any time.
 *
 * Properties: a marker ends only the transaction with its number, and none stays open once its
 * coordinator has completed it.
 * With UNCLEAN_ELECTION, the log returns once to an earlier open transaction. That may then hang, but
 * no later transaction includes it, and it is aborted only if its own marker is lost.
 * Omitted: replication (partition.pml), epochs, forced aborts, and which transaction a delayed batch
 * was meant for. A deposed coordinator verifies nothing, so there is only one.
 * Classes: LeaderTransactions, TransactionTable, RecentMarkers.
 */
#define TRANSACTION_COUNT 4
#define NONE 0

mtype = { COMPLETE, ONGOING, PREPARED, IDLE, REQUESTED, ANSWERED, VERIFIED };

/* The coordinator. Markers up to sentNumber are in the network. */
mtype phase = COMPLETE;
byte number, sentNumber;
bool isAcknowledged;

/* The log. openNumber is known only to the properties. */
byte openNumber, previousMarker, lastMarker;
bool mayHaveForgotten;

/* The leader's memory. */
mtype verification = IDLE;
byte verifiedNumber, markerSinceRequest;

byte marker;

/* The open transaction of the replica that an operator elects. */
byte savedNumber, savedPreviousMarker;
bool hasHadElection, isInherited;

inline abortUnlessNumberIs(laterNumber) {
  if
  :: isInherited && previousMarker != laterNumber - 1 ->
     assert(openNumber != laterNumber);
     openNumber = NONE;
     lastMarker = previousMarker;
     previousMarker = NONE;
     isInherited = false
  :: else
  fi
}

inline endVerification() {
  verification = IDLE;
  verifiedNumber = NONE;
  markerSinceRequest = NONE
}

inline receiveMarker() {
  if
  :: verification == VERIFIED && marker >= verifiedNumber -> endVerification()
  :: verification == REQUESTED || verification == ANSWERED ->
#ifndef VERIFICATION_IGNORES_MARKERS
     markerSinceRequest = (marker > markerSinceRequest -> marker : markerSinceRequest);
#endif
     skip
  :: else
  fi;
  if
  :: marker > (openNumber == NONE -> lastMarker : previousMarker) ->
     abortUnlessNumberIs(marker);
     assert(openNumber == NONE || openNumber == marker);
     isInherited = false;
     openNumber = NONE;
     previousMarker = NONE;
     lastMarker = marker
  :: else
  fi;
  isAcknowledged = isAcknowledged || (phase == PREPARED && marker == number);
  marker = NONE
}

#if defined(NO_REPEATED_MARKER)
#define MUST_REPEAT false
#elif defined(REPEAT_ONLY_IF_FORGOTTEN)
#define MUST_REPEAT (mayHaveForgotten && lastMarker == NONE)
#elif defined(UNCLEAN_ELECTION)
#define MUST_REPEAT (lastMarker != verifiedNumber - 1)
#else
#define MUST_REPEAT (mayHaveForgotten && lastMarker != verifiedNumber - 1)
#endif

active proctype cluster() {
  do
  :: atomic { phase == COMPLETE && number < TRANSACTION_COUNT -> number++; phase = ONGOING }
  :: atomic { phase == ONGOING -> phase = PREPARED; sentNumber = number }
  :: atomic { phase == PREPARED && isAcknowledged ->
       assert(openNumber == NONE || isInherited);
       phase = COMPLETE;
       isAcknowledged = false }
  :: atomic { sentNumber > 0 -> select(marker : 1 .. TRANSACTION_COUNT);
       marker = (marker > sentNumber -> sentNumber : marker);
       receiveMarker() }
  :: atomic { verification == IDLE && (openNumber == NONE || isInherited) -> verification = REQUESTED }
  :: atomic { verification == REQUESTED && phase == ONGOING ->
       verification = ANSWERED;
       verifiedNumber = number }
  :: atomic { verification == ANSWERED ->
       if
       :: markerSinceRequest < verifiedNumber -> verification = VERIFIED
       :: else -> endVerification()
       fi }
  :: atomic { verification == VERIFIED && openNumber == NONE && lastMarker < verifiedNumber ->
       assert(verifiedNumber == number && phase != COMPLETE && !isAcknowledged);
       lastMarker = (MUST_REPEAT -> verifiedNumber - 1 : lastMarker);
       previousMarker = lastMarker;
       openNumber = verifiedNumber;
       endVerification() }
#ifdef UNCLEAN_ELECTION
  :: atomic { !hasHadElection && openNumber != NONE ->
       savedNumber = openNumber;
       savedPreviousMarker = previousMarker }
  :: atomic { !hasHadElection && savedNumber != NONE ->
       openNumber = savedNumber;
       previousMarker = savedPreviousMarker;
       lastMarker = previousMarker;
       hasHadElection = true;
       isInherited = true;
       endVerification() }
  /* A batch continues the inherited transaction. */
#ifdef UNVERIFIED_CONTINUATION
  :: atomic { isInherited && phase == ONGOING -> assert(openNumber == number) }
#else
  :: atomic { isInherited && verification == VERIFIED ->
       abortUnlessNumberIs(verifiedNumber);
       assert(openNumber == NONE || openNumber == verifiedNumber) }
#endif
#endif
  /* A refusal, or a leader change. */
  :: atomic { verification != IDLE -> endVerification() }
  :: atomic { lastMarker = NONE; mayHaveForgotten = true }
  od
}
