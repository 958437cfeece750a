/** Consumer lag, which a controller computes on demand from the brokers' reports. */
@NullMarked
package io.quorumlog.monitoring.lag;

import org.jspecify.annotations.NullMarked;
