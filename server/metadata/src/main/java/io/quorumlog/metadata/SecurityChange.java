package io.quorumlog.metadata;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;

/** One change of a {@link SecurityImage}. Applying it twice has the effect of applying it once. */
public sealed interface SecurityChange {
  WireCodec<SecurityChange> CODEC = WireCodec.forType(SecurityChange.class);

  /** Adds or replaces a credential. */
  @WireTag(1)
  record SetCredential(ScramCredential credential) implements SecurityChange {}

  /** Removes a credential. */
  @WireTag(2)
  record RemoveCredential(String userName, ScramMechanism mechanism) implements SecurityChange {}

  /** Adds an ACL. */
  @WireTag(3)
  record AddAcl(Acl acl) implements SecurityChange {}

  /** Removes an ACL. */
  @WireTag(4)
  record RemoveAcl(Acl acl) implements SecurityChange {}

  /** Adds or replaces a quota. */
  @WireTag(5)
  record SetQuota(ClientQuota quota) implements SecurityChange {}

  /** Removes a quota. */
  @WireTag(6)
  record RemoveQuota(ClientQuota.Key key) implements SecurityChange {}
}
