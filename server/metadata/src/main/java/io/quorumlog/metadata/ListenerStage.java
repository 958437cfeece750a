package io.quorumlog.metadata;

/** A broker's metadata listeners, in the order in which they see each change. */
public enum ListenerStage {
  /** The runtime and the store adopt the feature level before anything of that level is written. */
  FEATURE_LEVEL,
  /** Credentials, ACLs and quotas apply before any request that the change releases. */
  CLIENT_SECURITY,
  /** Replicas start and end their roles. Every later stage relies on them. */
  REPLICA_ROLES,
  /** Batches that waited for this change are appended or refused. */
  DEFERRED_BATCHES,
  /** The group coordinator attaches to the replicas of the offsets topic. */
  GROUP_COORDINATOR,
  /** The list of brokers for clients is renewed. */
  BROKER_DIRECTORY,
  /** Metadata requests that waited for this change are answered, from that list. */
  METADATA_REQUESTS,
  /** The client ports open, once everything that answers a request is current. */
  CLIENT_GATE,
  /** The session reports the applied offset to the controllers, and checks its registration. */
  CONTROLLER_SESSION,
  /** Listeners that no other relies on, and the other listeners of a controller. */
  UNORDERED
}
