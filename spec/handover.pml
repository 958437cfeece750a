// check: pass safety
// check: pass safety -DCOORDINATOR
// check: pass safety -DCOPY
// check: fail safety -DCOPY -DCOPY_IS_RESTART
// check: fail safety -DCOPY -DRESTART_CLEARS_COPY
// check: pass safety -DCOPY -DSAME_ADDRESS
// check: fail safety -DCOPY -DSAME_ADDRESS -DPRESUMPTION_IS_PROOF
// check: fail safety -DFENCING_IS_PROOF
// check: fail safety -DCOORDINATOR -DFENCING_IS_PROOF
// check: fail safety -DUNREGISTRATION_IS_PROOF
// check: fail safety -DREPLACEMENT_IS_PROOF
// check: fail safety -DANY_REPLICA_IS_PROOF
// check: fail safety -DPERMANENT_CONFIRMATION
/*
 * The handover of one partition, or of its topic's name, to brokers that the old leader does not
 * need. HandoverRule, ProcessSuccession and DeletedTopicNames implement it.
 *
 * Properties: no leader can commit when an operator's election starts, or once the name of the
 * deleted topic is released. With COORDINATOR the partition holds offsets and outlives the topic,
 * and the second property is about leaders that have not applied the deletion.
 *
 * Any link may be cut for any time, so a process applies metadata only when it chooses to. The min
 * ISR is 1, which permits the most commits. A process that is replaced on another machine keeps
 * running. With COPY its replacement has a copy of its disk, and inherits its membership unverified.
 * A later power loss makes it unverified again, which counts only if it has not caught up since.
 * With SAME_ADDRESS the copy is presumed to be a restart. The operator's statements are true.
 *
 * Omitted: records, reassignments, pending ISR proposals (they only add members that a leader
 * needs), and copies that take the addresses of all members, for which no rule is safe.
 */
#define COUNT 3
#define MAX_EPOCH 3
#define NONE COUNT
#define BIT(id) (1 << (id))
#define HAS(mask, id) (((mask) & BIT(id)) != 0)
#define ALL 7

/* What one process has applied. memberMask is its ISR and ELR if it leads, and otherwise 0. */
typedef View { byte epoch; byte memberMask; bool hasDeletion; bool hasReplacement }

/* Epoch 0 stands for a process that follows nobody. */
View views[COUNT];
View replacedView;
byte replacedId = NONE;
byte runningMask = ALL;

/* The committed metadata. */
byte epoch = 1, leaderId = 0, memberMask = ALL;
byte unfencedMask = ALL, registeredMask = ALL, confirmedMask;
bool isDetached, isDetachedAfterDeletion, isDeleted, isReleased;
byte unverifiedMask;
bool isCopyCleared;

/* The members that an unregistration has removed since the last leader. */
byte formerMask;

/* A broker refuses the links of a process whose replacement it has applied. */
#define FOLLOWS(id, view) \
  (views[id].epoch == view.epoch || \
   (replacedId == id && replacedView.epoch == view.epoch && !view.hasReplacement))
#define SYNCS(id, view) (!HAS(view.memberMask, id) || FOLLOWS(id, view))
#define COMMITS(view) (view.memberMask != 0 && SYNCS(0, view) && SYNCS(1, view) && SYNCS(2, view))
#define COMMITS_OLD_TOPIC(view) (COMMITS(view) && !view.hasDeletion)
#define ANY_PROCESS(test) (test(views[0]) || test(views[1]) || test(views[2]) || test(replacedView))
#define ALL_BROKERS(test) (test(0) && test(1) && test(2))

#ifdef COORDINATOR
#define EXISTS true
#else
#define EXISTS (!isDeleted)
#endif

#define IS_CURRENT(id) (views[id].hasDeletion == isDeleted && (!EXISTS || views[id].epoch == epoch))
#define HAS_ANSWERED(id) (HAS(unfencedMask, id) && IS_CURRENT(id))
#define IS_CURRENT_OR_FENCED(id) (!HAS(unfencedMask, id) || IS_CURRENT(id))
#define HAS_ANSWERED_OR_LEFT(id) (!HAS(registeredMask, id) || HAS_ANSWERED(id))

#if defined(FENCING_IS_PROOF)
#define TRUSTED_MASK (registeredMask | confirmedMask)
#elif defined(UNREGISTRATION_IS_PROOF)
#define TRUSTED_MASK (unfencedMask | confirmedMask | (ALL & ~registeredMask))
#else
#define TRUSTED_MASK (unfencedMask | confirmedMask)
#endif

#ifdef ANY_REPLICA_IS_PROOF
#define PROOF_MASK ALL
#else
#define PROOF_MASK memberMask
#endif

#define IS_STALE_MEMBER(id) \
  (!HAS(PROOF_MASK & TRUSTED_MASK, id) || (replacedId == id && isDetachedAfterDeletion) || \
   (HAS(unverifiedMask, id) && isDetached && !isCopyCleared))
#define HAS_NO_STALE_PROCESS(id) (HAS(TRUSTED_MASK, id) && !(replacedId == id && isDetached))
#define HAS_PROOF \
  (memberMask != 0 -> !ALL_BROKERS(IS_STALE_MEMBER) : ALL_BROKERS(HAS_NO_STALE_PROCESS))

/* With SAME_ADDRESS, isDetached stands for the presumed restart. */
#if defined(PRESUMPTION_IS_PROOF)
#define PERMITS_HANDOVER (HAS_PROOF || (memberMask & TRUSTED_MASK) != 0)
#elif defined(SAME_ADDRESS)
#define PERMITS_HANDOVER \
  (HAS_PROOF || (memberMask != 0 && ((memberMask | formerMask) & ~TRUSTED_MASK) == 0))
#else
#define PERMITS_HANDOVER HAS_PROOF
#endif

#ifdef SAME_ADDRESS
#define MAY_REPLACE(id) (HAS(memberMask, id) && (memberMask | formerMask) != BIT(id))
#define RECORD_FORMER(id) formerMask = \
  formerMask | (EXISTS && leaderId == NONE -> memberMask & BIT(id) : 0)
#else
#define MAY_REPLACE(id) true
#define RECORD_FORMER(id) skip
#endif

inline clearView(view) {
  view.epoch = 0;
  view.memberMask = 0;
  view.hasReplacement = false;
  view.hasDeletion = false
}

inline applyMetadata(id) {
  views[id].epoch = (EXISTS -> epoch : 0);
  views[id].memberMask = (EXISTS && leaderId == id -> memberMask : 0);
  views[id].hasReplacement = views[id].memberMask != 0 && replacedId != NONE;
  views[id].hasDeletion = isDeleted
}

inline fenceBroker(id) {
  unfencedMask = unfencedMask & ~BIT(id);
  if
  :: EXISTS && leaderId == id -> leaderId = NONE; epoch++
  :: else
  fi
}

proctype runBroker(byte id) {
  do
  :: d_step { HAS(runningMask & registeredMask, id) -> applyMetadata(id) }
  :: d_step { HAS(unfencedMask, id) -> fenceBroker(id) }
  :: d_step { /* Unfencing needs the broker's own fencing applied, but no later entry. */
       HAS(runningMask & registeredMask & ~unfencedMask, id) && views[id].memberMask == 0 ->
       unfencedMask = unfencedMask | BIT(id)
     }
  :: d_step { HAS(runningMask, id) -> runningMask = runningMask & ~BIT(id); clearView(views[id]) }
  :: d_step { /* A restart on the same directory. */
       !HAS(runningMask, id) ->
       fenceBroker(id);
#if defined(COPY) && !defined(SAME_ADDRESS)
       if
       :: replacedId == id && isDetached ->
#ifdef RESTART_CLEARS_COPY
          isCopyCleared = true;
#else
          isCopyCleared = isCopyCleared || !HAS(unverifiedMask & memberMask, id);
#endif
          unverifiedMask = (EXISTS -> memberMask & BIT(id) : unverifiedMask)
       :: else
       fi;
#endif
       runningMask = runningMask | BIT(id);
       registeredMask = registeredMask | BIT(id);
#ifndef PERMANENT_CONFIRMATION
       confirmedMask = confirmedMask & ~BIT(id);
#endif
       applyMetadata(id)
     }
  :: d_step { /* Unregistration. */
       HAS(registeredMask & ~unfencedMask, id) ->
       registeredMask = registeredMask & ~BIT(id);
       RECORD_FORMER(id);
       memberMask = (EXISTS -> memberMask & ~BIT(id) : memberMask)
     }
  :: d_step { /* Another machine takes the id. Brokers 1 and 2 are symmetric. */
       id < 2 && replacedId == NONE && HAS(runningMask & ~unfencedMask, id) && MAY_REPLACE(id) ->
       replacedId = id;
       replacedView.epoch = views[id].epoch;
       replacedView.memberMask = views[id].memberMask;
       replacedView.hasDeletion = views[id].hasDeletion;
#if !defined(REPLACEMENT_IS_PROOF) && !defined(COPY_IS_RESTART)
       isDetached = true;
       isDetachedAfterDeletion = !EXISTS;
#endif
       registeredMask = registeredMask | BIT(id);
#ifdef COPY
       unverifiedMask = (EXISTS -> BIT(id) : 0);
#else
       memberMask = (EXISTS -> memberMask & ~BIT(id) : memberMask);
#endif
       applyMetadata(id)
     }
  :: d_step { /* The operator stops any replaced process, and runs confirm-stopped. */
       !isReleased && !HAS(runningMask & ~unfencedMask, id) ->
       confirmedMask = confirmedMask | (BIT(id) & ~unfencedMask);
       if
       :: replacedId == id ->
          clearView(replacedView);
          isDetached = false;
          isCopyCleared = false;
          isDetachedAfterDeletion = false
       :: else
       fi
     }
  :: d_step { /* The leader adds this replica, and needs it from its proposal on. */
       EXISTS && leaderId != NONE && HAS_ANSWERED(leaderId) && HAS_ANSWERED(id) ->
       memberMask = memberMask | BIT(id);
       unverifiedMask = unverifiedMask & ~BIT(id);
       applyMetadata(leaderId)
     }
  :: d_step { /* The leader releases this replica. */
       EXISTS && leaderId != NONE && leaderId != id && views[leaderId].epoch == epoch ->
       memberMask = memberMask & ~BIT(id)
     }
  :: d_step { /* An election among the members. */
       EXISTS && epoch < MAX_EPOCH && leaderId != id && HAS(memberMask & unfencedMask, id) &&
       !HAS(unverifiedMask, id) ->
       leaderId = id;
       formerMask = 0;
       epoch++
     }
  :: d_step { /* An election of an unverified member, after all active ones have answered. */
       EXISTS && epoch < MAX_EPOCH && leaderId == NONE && HAS(memberMask & unverifiedMask, id) &&
       HAS_ANSWERED(id) && ALL_BROKERS(IS_CURRENT_OR_FENCED) && PERMITS_HANDOVER ->
       assert(!ANY_PROCESS(COMMITS));
       unverifiedMask = 0;
       leaderId = id;
       formerMask = 0;
       epoch++
     }
  :: d_step { /* An operator's election. */
       EXISTS && epoch < MAX_EPOCH && leaderId == NONE && HAS_ANSWERED(id) &&
       ALL_BROKERS(HAS_ANSWERED_OR_LEFT) && PERMITS_HANDOVER ->
       assert(!ANY_PROCESS(COMMITS));
       leaderId = id;
       formerMask = 0;
       memberMask = BIT(id);
       unverifiedMask = 0;
       epoch++
     }
  od
}

init {
  atomic {
    applyMetadata(0); applyMetadata(1); applyMetadata(2);
    run runBroker(0); run runBroker(1); run runBroker(2)
  }
  do
  :: d_step { !isDeleted -> isDeleted = true }
  :: d_step {
       isDeleted && ALL_BROKERS(IS_CURRENT_OR_FENCED) && PERMITS_HANDOVER -> isReleased = true
     }
  :: d_step { isReleased -> assert(!ANY_PROCESS(COMMITS_OLD_TOPIC)) }
  od
}
