/**
 * A cluster in private network namespaces, and the faults that are injected into it. Confined to
 * the main thread.
 */
@NullMarked
package io.quorumlog.verify.fault;

import org.jspecify.annotations.NullMarked;
