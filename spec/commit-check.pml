// check: pass safety
// check: fail safety -DSKIPS_LISTED_PARTICIPANTS
// check: fail safety -DSKIPS_OTHER_PARTICIPANTS
// check: fail safety -DORPHAN_ABORT_KEEPS_TRANSACTION
// check: fail safety -DIGNORES_CHANGED_STATE

/*
 * One producer of the original protocol, and two participants. An unclean election returns the
 * coordinator once to an earlier open transaction, and the producer then commits its current one.
 * The coordinator checks the participants one by one, while they abort what it does not list.
 *
 * Property: a successful commit is of the producer's transaction, and has all its participants.
 * Omitted: the participants' own elections, unreachable participants, epochs, and delayed batches
 * and markers (markers.pml).
 * Classes: TransactionCoordinator, ParticipantChecks, TransactionKey, OrphanedTransactions.
 */
#define PARTICIPANT_COUNT 2
#define NUMBER_COUNT 3
#define NONE 0
#define BIT(index) (1 << index)

/* The coordinator, and the state that the election restores. */
byte number = 1, listedMask, savedNumber, savedMask;
bool hasHadElection, isAborted;

/* The producer's current transaction. */
byte producerNumber = 1, writtenMask;

byte openNumber[PARTICIPANT_COUNT];

/* The participants that have passed the check, and those that may abort their transaction. */
byte checkedMask, orphanedMask;

active proctype cluster() {
  byte index;
  do
  :: atomic { select(index : 0 .. PARTICIPANT_COUNT - 1) }
  /* The coordinator lists a participant before that takes a batch. */
  :: atomic { !hasHadElection -> listedMask = listedMask | BIT(index) }
  :: atomic { !hasHadElection && (listedMask & BIT(index)) ->
       openNumber[index] = number;
       writtenMask = writtenMask | BIT(index) }
  /* The next transaction follows all markers. */
  :: atomic { !hasHadElection && listedMask != 0 && number < NUMBER_COUNT ->
       openNumber[0] = NONE; openNumber[1] = NONE;
       number++; producerNumber++;
       listedMask = 0; writtenMask = 0 }
  :: atomic { !hasHadElection && listedMask != 0 -> savedNumber = number; savedMask = listedMask }
  :: atomic { !hasHadElection && savedNumber != NONE ->
       number = savedNumber; listedMask = savedMask;
       hasHadElection = true }
  /* A participant asks the coordinator about its open transaction, and aborts it later. */
  :: atomic { hasHadElection && openNumber[index] != NONE && !(listedMask & BIT(index)) ->
#ifndef ORPHAN_ABORT_KEEPS_TRANSACTION
       isAborted = true;
#endif
       orphanedMask = orphanedMask | BIT(index) }
  :: atomic { (orphanedMask & BIT(index)) -> openNumber[index] = NONE }
  /* One check of the commit. */
  :: atomic { hasHadElection && (!isAborted || checkedMask != 0) ->
       if
#ifdef SKIPS_LISTED_PARTICIPANTS
       :: (listedMask & BIT(index)) ->
#else
       :: (listedMask & BIT(index)) && openNumber[index] != NONE && openNumber[index] <= number ->
#endif
          checkedMask = checkedMask | BIT(index)
#ifdef SKIPS_OTHER_PARTICIPANTS
       :: !(listedMask & BIT(index)) ->
#else
       :: !(listedMask & BIT(index)) && openNumber[index] == NONE ->
#endif
          checkedMask = checkedMask | BIT(index)
       :: else -> isAborted = true; checkedMask = 0
       fi }
#ifdef IGNORES_CHANGED_STATE
  :: atomic { checkedMask == BIT(PARTICIPANT_COUNT) - 1 ->
#else
  :: atomic { checkedMask == BIT(PARTICIPANT_COUNT) - 1 && !isAborted ->
#endif
       assert(number == producerNumber && (writtenMask & ~listedMask) == 0);
       break }
  od
}
