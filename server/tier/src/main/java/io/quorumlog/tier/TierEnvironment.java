package io.quorumlog.tier;

import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.LogStore;

/** What the storage tier uses of the rest of the broker. */
public record TierEnvironment(
    NodeRuntime runtime,
    EventLoop loop,
    Settings settings,
    MetadataView metadata,
    ControllerSession session,
    Replicas replicas,
    LogStore store,
    TierMemory memory) {}
