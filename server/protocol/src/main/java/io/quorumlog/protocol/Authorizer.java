package io.quorumlog.protocol;

/** Looks up rights under the current ACLs. Confined to the broker's event loop. */
public interface Authorizer {
  Access getAccess(String principal, String host);

  /** Returns whether ACLs apply. A running broker can start to enforce them, but not stop. */
  boolean enforcesAcls();
}
