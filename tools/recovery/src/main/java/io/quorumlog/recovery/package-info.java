/**
 * The offline recovery of metadata that the controllers have lost. It runs on the command's main
 * thread, and reaches data directories through {@code Disk}, so the simulator runs it too.
 */
@NullMarked
package io.quorumlog.recovery;

import org.jspecify.annotations.NullMarked;
