// check: pass safety
// check: fail safety -DTRUSTS_LOST_HISTORY
// check: fail safety -DTRUSTS_PREVIOUS_RELEASE
// check: fail safety -DDISTRUSTS_UNRECORDED_PROCESS
// check: fail safety -DKEEPS_OUTDATED_HISTORY

/*
 * One broker, with an original disk and a copy that is taken at any time. Its processes start on
 * either, of this release or the previous one, with or without space for the history, and may end
 * before they register. A history can be damaged at any time. The copy has another fingerprint or
 * address.
 *
 * Properties: a disk that lacks the last registered process is found to be rolled back. The disk on
 * which that process ran is not, unless the previous release has started on it since.
 * Omitted: WAL positions, which are not comparable between the disks, and what follows for a copy
 * that has the last process (handover.pml).
 * Classes: DiskCheck, IncarnationHistory.
 */
#define PROCESS_COUNT 4
#define BIT(process) (1 << (process))

byte histories[2];          /* by disk: the processes in its file, or 0 without a readable file */
byte ancestors[2];          /* by disk: the processes that have run on it or on its source */
bool hasUnrecorded[2];      /* by disk: a write of the history has failed since a registration */
bool hasCopy;
byte processCount;

/* The registration. */
byte lastProcess, lastDisk;
bool isLastOld;

bool mayLackEvidence;       /* the previous release has started on lastDisk since the registration */

active proctype broker() {
  byte disk;
  bool isOld, isFull, mayHaveLostEntry, isRolledBack;
  histories[0] = BIT(0); ancestors[0] = BIT(0);
  do
  :: atomic { !hasCopy ->
       hasCopy = true;
       histories[1] = histories[0]; ancestors[1] = ancestors[0]; hasUnrecorded[1] = hasUnrecorded[0] }
  :: histories[0] = 0
  :: histories[1] = 0
  :: atomic { processCount < PROCESS_COUNT ->
       processCount++;
       if :: disk = 0 :: hasCopy -> disk = 1 fi;
       if :: isOld = false :: isOld = true fi;
       if :: isFull = false :: isFull = true fi;
       mayLackEvidence = mayLackEvidence || (isOld && disk == lastDisk);

       mayHaveLostEntry = histories[disk] == 0;
#ifndef DISTRUSTS_UNRECORDED_PROCESS
       mayHaveLostEntry = mayHaveLostEntry || (isLastOld && !isOld && hasUnrecorded[disk]);
#endif
       if
       :: histories[disk] & BIT(lastProcess) -> isRolledBack = false
#if defined(TRUSTS_LOST_HISTORY)
       :: else -> isRolledBack = !mayHaveLostEntry
#elif defined(TRUSTS_PREVIOUS_RELEASE)
       :: else -> isRolledBack = !isLastOld && (!mayHaveLostEntry || disk != lastDisk)
#else
       :: else -> isRolledBack = !mayHaveLostEntry || disk != lastDisk
#endif
       fi;
       assert(isRolledBack || (ancestors[disk] & BIT(lastProcess)));
       assert(!isRolledBack || disk != lastDisk || mayLackEvidence);

       ancestors[disk] = ancestors[disk] | BIT(processCount);
       if
       :: isFull -> hasUnrecorded[disk] = true
       :: !isFull && (isOld || histories[disk] != 0) -> histories[disk] = histories[disk] | BIT(processCount)
       :: else
       fi;
       if
       :: skip                                            /* it ends before its registration */
       :: lastProcess = processCount; lastDisk = disk; isLastOld = isOld; mayLackEvidence = false;
          if
          :: !isFull -> histories[disk] = histories[disk] | BIT(processCount); hasUnrecorded[disk] = false
#ifndef KEEPS_OUTDATED_HISTORY
          :: isFull && !isOld ->                          /* overwritten, shortened or deleted */
             if
             :: histories[disk] = histories[disk] | BIT(processCount)
             :: histories[disk] = BIT(processCount)
             :: histories[disk] = 0
             fi;
             hasUnrecorded[disk] = false
#endif
          :: else
          fi
       fi;
       disk = 0; isOld = false; isFull = false; mayHaveLostEntry = false; isRolledBack = false }
  od
}
