/**
 * Configures, starts, inspects and stops the node processes of one cluster on this machine.
 *
 * <p>Start at {@code ClusterDirectory}. A {@code Topology} plans the nodes, {@code
 * ClusterConfigurator} writes their files, and {@code ClusterProcesses} runs them. {@code
 * ClusterMembership} changes a running cluster, and {@code TemporaryCluster} does all steps for
 * tests and the demo.
 *
 * <p>Depends on: {@code broker}, {@code controller} and {@code monitoring}, for their settings and
 * entry points, and on {@code metadata}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.launcher;

import org.jspecify.annotations.NullMarked;
