package io.quorumlog.replication;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.storage.LogStore;
import java.util.function.Supplier;

/**
 * What replication uses of the rest of the broker. It holds no component of this module.
 *
 * @param clock the clock of the peers' timeouts, which stops while this broker is paused
 */
public record ReplicationEnvironment(
    int brokerId,
    NodeRuntime runtime,
    EventLoop loop,
    ReplicationConfig config,
    PauseAwareClock clock,
    LogStore store,
    MetadataView metadata,
    ControllerSession session,
    Supplier<GroupCapacity> groupCapacity) {}
