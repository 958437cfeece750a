package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;

/** A controller that has reported itself active in {@code leaderEpoch}. */
record ActiveController(int nodeId, int leaderEpoch, Endpoint endpoint) {}
