// check: pass safety
// check: fail safety -DECHO_BEFORE_SUSPICION
// check: fail safety -DNONCE_SURVIVES_CONTACT
// check: fail safety -DANY_MEMBER_SUFFICES
// check: fail safety -DUNNUMBERED_ECHO

/*
 * When a fencing may release the fenced replica from the ELR in the same metadata entry
 * (SurvivalCheck and BrokerTransitions). partition.pml shows that a release at any moment loses no
 * record. This model checks its cost in availability.
 *
 * Safety: a replica is released only if every remaining ISR member has run at some moment after the
 * controller lost contact with that replica for the last time. So replicas that fail together, as
 * in a power loss, all stay in the ELR, and the first that returns can lead.
 *
 * One partition has three replicas and min.insync.replicas=2. Replica 0 is the one that may be
 * fenced. Requests and echoes take any time, and an echo outlives its sender.
 *
 * The flags below each break one rule, to show that the check can fail:
 *   ECHO_BEFORE_SUSPICION  a nonce may be sent while the replica is in contact, like a heartbeat
 *   NONCE_SURVIVES_CONTACT a nonce stays valid when the replica makes contact again
 *   ANY_MEMBER_SUFFICES    one member's echo releases the replica
 *   UNNUMBERED_ECHO        an echo of an earlier nonce counts
 */

#define MAX_NONCE 3
#define PEERS 6
#define BIT(r) (1 << (r))
#define HAS(bits, r) (((bits) >> (r)) & 1)

byte running = 7;
bool isCut;       /* replica 0 runs, but does not reach the controller */
byte lastNonce;
byte nonce;       /* the valid one, or 0 */
byte request[3];  /* the highest nonce on its way to each broker */
byte echo[3];     /* the highest echo on its way back */
byte received[3]; /* the highest echo that the controller has */
byte survivors;   /* history: the brokers that have run since the contact was lost */
bool isFenced;

#define IN_CONTACT (HAS(running, 0) && !isCut)

#ifdef ECHO_BEFORE_SUSPICION
#define MAY_SUSPECT true
#else
#define MAY_SUSPECT (!IN_CONTACT)
#endif

#ifdef UNNUMBERED_ECHO
#define HAS_ECHOED(r) (received[r] != 0)
#else
#define HAS_ECHOED(r) (received[r] >= nonce)
#endif

#ifdef ANY_MEMBER_SUFFICES
#define RELEASES (nonce != 0 && (HAS_ECHOED(1) || HAS_ECHOED(2)))
#else
#define RELEASES (nonce != 0 && HAS_ECHOED(1) && HAS_ECHOED(2))
#endif

inline stopBrokers(victims) {
  survivors = (IN_CONTACT && HAS(victims, 0) -> running & ~victims : survivors);
  running = running & ~victims
}

inline restoreContact() {
#ifndef NONCE_SURVIVES_CONTACT
  nonce = 0;
#endif
  survivors = 0
}

#define STOP_STEP(victims) :: d_step { (victims & ~running) == 0 -> stopBrokers(victims) }

#define PEER_STEPS(r) \
  :: d_step { HAS(running, r) && request[r] != 0 -> echo[r] = request[r]; request[r] = 0 } \
  :: d_step { echo[r] != 0 -> received[r] = echo[r]; echo[r] = 0 } \
  :: d_step { !HAS(running, r) -> running = running | BIT(r); request[r] = 0; \
              survivors = survivors | (IN_CONTACT -> 0 : BIT(r)) }

active proctype release() {
  do
  STOP_STEP(1) STOP_STEP(2) STOP_STEP(3) STOP_STEP(4) STOP_STEP(5) STOP_STEP(6) STOP_STEP(7)
  PEER_STEPS(1) PEER_STEPS(2)
  :: d_step { IN_CONTACT -> isCut = true; survivors = running }
  :: d_step { isCut && HAS(running, 0) -> isCut = false; restoreContact() }
  :: d_step { MAY_SUSPECT && lastNonce < MAX_NONCE ->
              lastNonce++; nonce = lastNonce; request[1] = nonce; request[2] = nonce }
  :: d_step { !IN_CONTACT -> assert(!RELEASES || (PEERS & ~survivors) == 0); isFenced = true }; break
  od
}
