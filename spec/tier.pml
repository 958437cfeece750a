// check: pass safety
// check: pass safety -DUNCLEAN
// check: fail safety -DDELETE_UNSYNCED
// check: fail safety -DEVICT_UNVERIFIED
// check: fail safety -DUNCLEAN -DDELETE_LATER_EPOCHS
// check: fail safety -DUNCLEAN -DIGNORE_LAST_EPOCH
// check: fail safety -DUNCLEAN -DNO_MARKER
/*
 * The storage tier of one partition, without a manifest or conditional writes. A leader keeps
 * running after it is replaced, and its requests take effect at any later time.
 *
 * Property: for each remote offset of the current leader, an object that it accepts has its record.
 * After an unclean election the object may instead be deleted, if an earlier leader deleted that
 * very record and a marker says so.
 *
 * An object has one record, which is identified by its leader epoch. The rest of the ISR is one
 * follower, and appends commit at once. Omitted: overlapping objects, listings, and the objects of
 * abandoned histories, which the code keeps although their deletion would not break this property.
 *
 * Implemented by ObjectCatalog, PartitionTransfers, EvictionProofs and DeletionMarker.
 */
#define OFFSET_COUNT 2
#define EPOCH_COUNT 2
#define ENTRY(offset, epoch) ((offset) * EPOCH_COUNT + (epoch) - 1)

typedef Log { byte epochs[OFFSET_COUNT]; byte earliest, start, end }

Log leaders[EPOCH_COUNT + 1];
Log follower;
Log backup;                                 /* an earlier state of the follower */
byte syncedEarliest[EPOCH_COUNT + 1];
byte objects[OFFSET_COUNT * EPOCH_COUNT];   /* by offset and uploader: the record's epoch, or 0 */
byte pendingPuts[OFFSET_COUNT * EPOCH_COUNT];
bool pendingDeletes[OFFSET_COUNT * EPOCH_COUNT];
bool deletedRecords[OFFSET_COUNT * EPOCH_COUNT];
byte markers[EPOCH_COUNT + 1];
byte current = 1;
bool isUnclean;

#ifdef IGNORE_LAST_EPOCH
#define ACCEPTS(e, o, u) (objects[ENTRY(o, u)] != 0)
#else
#define ACCEPTS(e, o, u) (objects[ENTRY(o, u)] == leaders[e].epochs[o])
#endif

#ifdef DELETE_LATER_EPOCHS
#define MAY_DELETE(e, u) true
#else
#define MAY_DELETE(e, u) (u <= e)
#endif

inline copyLog(source, target) {
  target.epochs[0] = source.epochs[0]; target.epochs[1] = source.epochs[1];
  target.earliest = source.earliest; target.start = source.start; target.end = source.end
}

inline checkOffset(o) {
  if
  :: leaders[current].earliest <= o && o < leaders[current].start ->
     assert(objects[ENTRY(o, 1)] == leaders[current].epochs[o] || objects[ENTRY(o, 2)] == leaders[current].epochs[o]
       || (isUnclean && deletedRecords[ENTRY(o, leaders[current].epochs[o])]
           && (markers[2] > o || (markers[1] > o && leaders[current].epochs[o] == 1))))
  :: else
  fi
}

active proctype tier() {
  byte e, o, u;
  do
  :: atomic {
       select (e : 1 .. current); select (o : 0 .. OFFSET_COUNT - 1); select (u : 1 .. EPOCH_COUNT);
       if
       :: e == current && leaders[e].end == o ->
          leaders[e].epochs[o] = e; leaders[e].end++; copyLog(leaders[e], follower)
       :: e == current -> copyLog(leaders[e], follower); syncedEarliest[e] = leaders[e].earliest
       :: leaders[e].start <= o && o < leaders[e].end -> pendingPuts[ENTRY(o, e)] = leaders[e].epochs[o]
       :: pendingPuts[ENTRY(o, u)] != 0 -> objects[ENTRY(o, u)] = pendingPuts[ENTRY(o, u)]; pendingPuts[ENTRY(o, u)] = 0
#ifdef EVICT_UNVERIFIED
       :: leaders[e].start == o && pendingPuts[ENTRY(o, e)] != 0 -> leaders[e].start++
#endif
       :: leaders[e].start == o && o < leaders[e].end && ACCEPTS(e, o, u) -> leaders[e].start++
       :: leaders[e].earliest == o && o < leaders[e].end ->
          deletedRecords[ENTRY(o, leaders[e].epochs[o])] = true;
          leaders[e].earliest++;
          leaders[e].start = (leaders[e].start > o -> leaders[e].start : o + 1);
#ifdef DELETE_UNSYNCED
          syncedEarliest[e] = leaders[e].earliest
#endif
       :: o < syncedEarliest[e] && objects[ENTRY(o, u)] != 0 && MAY_DELETE(e, u) ->
#ifndef NO_MARKER
          markers[e] = syncedEarliest[e];
#endif
          pendingDeletes[ENTRY(o, u)] = true
       :: pendingDeletes[ENTRY(o, u)] -> objects[ENTRY(o, u)] = 0; pendingDeletes[ENTRY(o, u)] = false
       :: current < EPOCH_COUNT -> current++; copyLog(follower, leaders[current])
#ifdef UNCLEAN
       :: current < EPOCH_COUNT -> copyLog(follower, backup)
       :: current < EPOCH_COUNT -> current++; isUnclean = true; copyLog(backup, leaders[current])
#endif
       :: true
       fi;
       checkOffset(0); checkOffset(1);
       e = 0; o = 0; u = 0
     }
  od
}
