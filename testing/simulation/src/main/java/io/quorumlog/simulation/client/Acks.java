package io.quorumlog.simulation.client;

/** The acknowledgement that a producer asks for. */
public enum Acks {
  LEADER,
  ALL
}
