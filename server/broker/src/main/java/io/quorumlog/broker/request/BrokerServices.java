package io.quorumlog.broker.request;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.LogStore;
import io.quorumlog.tier.StorageTier;

/** The parts of a broker on which request handlers depend. */
public record BrokerServices(
    NodeRuntime runtime,
    EventLoop loop,
    Settings settings,
    MetadataView metadata,
    ControllerSession session,
    Replicas replicas,
    LogStore store,
    LoadMeter loadMeter,
    StorageTier tier) {}
