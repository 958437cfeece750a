package io.quorumlog.protocol;

/** What identifies one client on all brokers to which it connects. */
public record ClientIdentity(String principal, String clientId, String host) {}
