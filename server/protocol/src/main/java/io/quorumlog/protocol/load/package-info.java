/** The message in which a broker reports its measured load to the controllers. */
@NullMarked
package io.quorumlog.protocol.load;

import org.jspecify.annotations.NullMarked;
