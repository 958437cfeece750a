/** Prometheus metrics, computed on an HTTP thread at each scrape. */
@NullMarked
package io.quorumlog.monitoring.metrics;

import org.jspecify.annotations.NullMarked;
