package io.quorumlog.simulated;

import io.quorumlog.runtime.NodeRuntime;

/** A process that stopped itself, by {@link NodeRuntime#halt} or by an escaped exception. */
public record Halt(SimulatedMachine machine, long timeNanos, Throwable cause) {}
