// check: pass safety
// check: fail safety -DNO_MARKER_NUMBER
// check: fail safety -DNO_RECHECK
// check: fail safety -DMARKER_BEFORE_COMMIT
// check: fail safety -DNO_MARKER_WAIT
//
// One producer's transactions in one partition, all in the same producer epoch, which is the hard case.
// A verification's answer and each copy of a marker can be delayed without limit, and a failover loses an
// uncommitted decision. Properties: a marker ends only its own transaction, with that transaction's final
// outcome, and a completed transaction is not open in the partition.
//
// It omits epochs, offsets, a partition that has forgotten a marker, and replication: only committed
// records appear. Classes: TransactionCoordinator, ActiveTransaction, TransactionMarker, LeaderTransactions.

#define TRANSACTION_COUNT 3
#define UNDECIDED 0
#define COMMIT 1
#define ABORT 2

mtype = { ONGOING, DECIDING, PREPARED, COMPLETE };

// The coordinator.
mtype phase = COMPLETE;
byte number;
byte proposal;
byte outcome[TRANSACTION_COUNT + 1];

// Messages in flight, by transaction number. A marker stays, since it may have any number of copies.
bool verified[TRANSACTION_COUNT + 1];
bool commitMarker[TRANSACTION_COUNT + 1];
bool abortMarker[TRANSACTION_COUNT + 1];
bool acknowledged[TRANSACTION_COUNT + 1];

// The partition. 0 means none.
byte openNumber;
byte lastMarkerNumber;
byte applied[TRANSACTION_COUNT + 1];

inline sendMarker(decision) {
  commitMarker[number] = commitMarker[number] || decision == COMMIT;
  abortMarker[number] = abortMarker[number] || decision == ABORT
}

inline applyMarker(decision) {
  if
#ifdef NO_MARKER_NUMBER
  :: true ->
#else
  :: index > lastMarkerNumber ->
#endif
    assert(openNumber == 0 || openNumber == index);
    applied[index] = (openNumber == 0 -> applied[index] : decision);
    openNumber = 0;
    lastMarkerNumber = (index > lastMarkerNumber -> index : lastMarkerNumber)
  :: else
  fi;
  acknowledged[index] = true
}

active proctype Coordinator() {
  do
  :: atomic { phase == COMPLETE && number < TRANSACTION_COUNT -> number++; phase = ONGOING }
  :: atomic { phase == ONGOING -> verified[number] = true }
  :: atomic { phase == ONGOING -> phase = DECIDING; if :: proposal = COMMIT :: proposal = ABORT fi }
  :: atomic { phase == DECIDING -> phase = ONGOING }
  :: atomic { phase == DECIDING -> phase = PREPARED; outcome[number] = proposal }
#ifdef MARKER_BEFORE_COMMIT
  :: atomic { phase == DECIDING -> sendMarker(proposal) }
#endif
  :: atomic { phase == PREPARED -> sendMarker(outcome[number]) }
#ifdef NO_MARKER_WAIT
  :: atomic { phase == PREPARED -> sendMarker(outcome[number]); phase = COMPLETE }
#endif
  :: atomic { phase == PREPARED && acknowledged[number] -> phase = COMPLETE }
  od
}

active proctype Partition() {
  byte index;
  do
  :: atomic {
    select(index : 1 .. TRANSACTION_COUNT);
    if
#ifdef NO_RECHECK
    :: verified[index] && openNumber == 0 -> openNumber = index
#else
    :: verified[index] && openNumber == 0 && index > lastMarkerNumber -> openNumber = index
#endif
    :: commitMarker[index] -> applyMarker(COMMIT)
    :: abortMarker[index] -> applyMarker(ABORT)
    :: true
    fi;
    assert(applied[index] == UNDECIDED || applied[index] == outcome[index]);
    assert(openNumber == 0 || (openNumber == number && phase != COMPLETE));
    index = 0
  }
  od
}
