/**
 * The data behind the controllers' web dashboard. Start at {@code DashboardView}.
 *
 * <p>Thread: {@code FailoverHistory} is confined to the monitoring event loop. {@code
 * ClusterHealth} is computed on an HTTP thread.
 */
@NullMarked
package io.quorumlog.monitoring.dashboard;

import org.jspecify.annotations.NullMarked;
