// check: pass safety
// check: pass safety -DRESTORE
// check: fail safety -DRESTORE -DIGNORE_OTHER_OBJECTS
// check: fail safety -DREJECT_FOR_EARLIER_OBJECT
// check: fail safety -DREJECT_UNVERIFIED
/*
 * The eviction of one offset by three successive leaders, whose logs may differ there: by their
 * compaction, or with RESTORE by the outcome of a transaction. Each uploads at most one object,
 * possibly a corrupt one. Without RESTORE a leader keeps running after it is replaced, and its
 * requests take effect at any later time. With it, the earlier leaders have stopped.
 *
 * The indexes are the order in time. After a restore the leader epochs can have another order, so
 * the rules use only two facts: that an object is the leader's own, and that it is no successor's.
 *
 * Property: after an eviction, some intact object has no rejection marker. With RESTORE, every
 * such object equals the log of the leader that has evicted.
 *
 * Implemented by EvictionProofs and RejectionMarker.
 */
#define LEADER_COUNT 3
#define IS_SERVED(u) (objects[u] != 0 && objects[u] != CORRUPT && !rejected[u])
#define IS_HARMLESS(e, u) (objects[u] == 0 || rejected[u] || objects[u] == logs[e])
#define CORRUPT 3

#if defined(REJECT_UNVERIFIED)
#define MAY_REPLACE(e, u, v) (v == e && objects[v] != 0)
#elif defined(REJECT_FOR_EARLIER_OBJECT)
#define MAY_REPLACE(e, u, v) (v != u && objects[v] == logs[e])
#else
#define MAY_REPLACE(e, u, v) (v == e && objects[v] == logs[e])
#endif

#ifdef IGNORE_OTHER_OBJECTS
#define ARE_ALL_HARMLESS(e) true
#else
#define ARE_ALL_HARMLESS(e) (IS_HARMLESS(e, 0) && IS_HARMLESS(e, 1) && IS_HARMLESS(e, 2))
#endif

byte logs[LEADER_COUNT];              /* each leader's version of the offset: 1 or 2 */
byte objects[LEADER_COUNT];           /* by uploader: 0, a version, or CORRUPT */
bool rejected[LEADER_COUNT];
bool pendingRejections[LEADER_COUNT];
bool isEvicted;
byte current;

active proctype tier() {
  byte e, u, v;
  for (e : 0 .. LEADER_COUNT - 1) { select (v : 1 .. 2); logs[e] = v }
  do
  :: atomic {
#ifdef RESTORE
       e = current;
#else
       select (e : 0 .. current);
#endif
       select (u : 0 .. LEADER_COUNT - 1); select (v : 0 .. LEADER_COUNT - 1);
       if
       :: objects[e] == 0 -> objects[e] = logs[e]
       :: objects[e] == 0 -> objects[e] = CORRUPT
       /* Leader e rejects object u, which differs or is unreadable for now, in favor of object v. */
       :: objects[u] != 0 && u < e && !rejected[v] && MAY_REPLACE(e, u, v) -> pendingRejections[u] = true
       :: pendingRejections[u] -> rejected[u] = true; pendingRejections[u] = false
       :: objects[v] == logs[e] && !rejected[v] && ARE_ALL_HARMLESS(e) -> isEvicted = true
#ifdef RESTORE
       :: current < LEADER_COUNT - 1 -> current++; isEvicted = false
#else
       :: current < LEADER_COUNT - 1 -> current++
#endif
       :: true
       fi;
       assert(!isEvicted || IS_SERVED(0) || IS_SERVED(1) || IS_SERVED(2));
#ifdef RESTORE
       for (u : 0 .. LEADER_COUNT - 1) { assert(!isEvicted || !IS_SERVED(u) || objects[u] == logs[current]) }
#endif
       e = 0; u = 0; v = 0
     }
  od
}
