/**
 * Binary encoding of node-to-node messages and stored records.
 *
 * <p>Thread: codecs are stateless and shared. Depends on: {@code common}.
 */
@NullMarked
package io.quorumlog.common.wire;

import org.jspecify.annotations.NullMarked;
