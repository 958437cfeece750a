/**
 * The fault tester: it drives real processes under load, injects faults, records what clients send
 * and receive, and checks that history against each promise.
 *
 * <p>It sees the cluster only through the Kafka protocol, signals, packet filters and data
 * directories. Depends on: {@code launcher}, {@code operations}, {@code metadata} and {@code
 * common}.
 */
@NullMarked
package io.quorumlog.verify;

import org.jspecify.annotations.NullMarked;
