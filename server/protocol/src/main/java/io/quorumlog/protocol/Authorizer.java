package io.quorumlog.protocol;

/** Looks up rights under the current ACLs. Confined to the broker's event loop. */
public interface Authorizer {
  Access getAccess(String principal, String host);
}
