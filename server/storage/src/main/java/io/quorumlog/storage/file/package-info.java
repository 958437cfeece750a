/**
 * The names of the store's files, and the descriptors through which workers read them.
 *
 * <p>Thread: each instance belongs to one worker.
 */
@NullMarked
package io.quorumlog.storage.file;

import org.jspecify.annotations.NullMarked;
