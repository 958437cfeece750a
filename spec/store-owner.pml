// check: pass safety
// check: fail safety -DNO_SECOND_LISTING
// check: fail safety -DACCEPT_SHARED_TERM
// check: pass safety -DCLAIMED
// check: fail safety -DCLAIMED -DNO_DISK_TOKEN
/*
 * A cluster and its restored copy share an object store and their addresses. Both know term 0,
 * which may have a claim, and each has two later terms of its own. A request takes effect at any
 * later time.
 *
 * Property: at most one of them ever becomes the owner, which may upload and delete. With CLAIMED,
 * the original has stored its claim and its disk token before the backup, and the copy, which is
 * cluster 1, never becomes the owner.
 *
 * Implemented by StoreOwnership, OwnerClaim and DiskToken.
 */
#define CLAIM_COUNT 5
#define CLAIM(cluster, term) (term == 0 -> 0 : 2 * (cluster) + term)
#define IS_FOREIGN_LISTED(cluster) (claims[2 * (1 - cluster) + 1] || claims[2 * (1 - cluster) + 2])

#ifdef CLAIMED
bool claims[CLAIM_COUNT] = {true, false, false, false, false};
#else
bool claims[CLAIM_COUNT];
#endif
bool pendingPuts[CLAIM_COUNT];
bool pendingDeletes[CLAIM_COUNT];
bool wasOwner[2];

active [2] proctype cluster() {
#ifdef ACCEPT_SHARED_TERM
  byte term = 0;
#else
  byte term = 1;
#endif
  byte older;
  do
  :: term < 2 -> term++
  :: atomic {                               /* a listing, and the decision that follows it */
       !IS_FOREIGN_LISTED(_pid) ->
       if
       :: claims[CLAIM(_pid, term)] ->
          wasOwner[_pid] = true;
          for (older : 0 .. 1) {
            if
            :: older < term && claims[CLAIM(_pid, older)] -> pendingDeletes[CLAIM(_pid, older)] = true
            :: true
            fi
          }
#if defined(CLAIMED) && !defined(NO_DISK_TOKEN)
       :: !claims[CLAIM(_pid, term)] && _pid == 1 && (claims[0] || claims[3] || claims[4])
#endif
       :: else ->
#ifdef NO_SECOND_LISTING
          wasOwner[_pid] = true;
#endif
          pendingPuts[CLAIM(_pid, term)] = true
       fi;
       older = 0;
#ifdef CLAIMED
       assert(!wasOwner[1]);
#endif
       assert(!wasOwner[0] || !wasOwner[1])
     }
  :: true -> skip
  od
}

active proctype store() {
  byte index;
  do
  :: atomic {
       select (index : 0 .. CLAIM_COUNT - 1);
       if
       :: pendingPuts[index] -> claims[index] = true; pendingPuts[index] = false
       :: pendingDeletes[index] -> claims[index] = false; pendingDeletes[index] = false
       :: true
       fi;
       index = 0
     }
  od
}
