/**
 * The rules that turn an image and an event into records: registration, fencing, partition
 * elections, ISR changes and recovery from restarts of all candidates.
 *
 * <p>Invariant: every member of a partition's ISR or ELR has synced all committed records. An
 * unverified ELR member has restarted since, so its disk may no longer hold them.
 *
 * <p>Thread: confined to the controller's event loop. Nothing here performs I/O or reads a clock.
 *
 * <p>Depends on: {@code controllerclient}, {@code metadata} and {@code common}.
 */
@NullMarked
package io.quorumlog.controller.leadership;

import org.jspecify.annotations.NullMarked;
