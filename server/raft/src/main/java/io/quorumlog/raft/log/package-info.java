/**
 * One node's copy of the metadata log: its entries, snapshots and election state, in memory and on
 * disk, and their delivery to the state machine.
 *
 * <p>Start at {@code MetadataLog}. {@code RecoveredLog} reads the files at start-up, {@code
 * LogWriter} writes them, and {@code CommitFeed} delivers the committed entries to listeners such
 * as {@code StateMachineDriver}.
 *
 * <p>Thread: {@code MetadataLog} is confined to its owner's event loop and writes through a worker,
 * which alone touches the open files. {@code StateMachineDriver} runs on the application's loop.
 *
 * <p>Depends on: {@code raft.cluster}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.raft.log;

import org.jspecify.annotations.NullMarked;
