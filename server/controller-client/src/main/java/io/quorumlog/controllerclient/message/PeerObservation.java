package io.quorumlog.controllerclient.message;

/** A broker's observation of its replication peer {@code brokerId}. */
public record PeerObservation(int brokerId, Observation observation) {}
