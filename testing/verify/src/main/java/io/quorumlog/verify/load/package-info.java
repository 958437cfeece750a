/**
 * The clients of a run: stock Kafka clients, and direct ones that ask every broker whether it leads
 * or not. Each has its own thread.
 */
@NullMarked
package io.quorumlog.verify.load;

import org.jspecify.annotations.NullMarked;
