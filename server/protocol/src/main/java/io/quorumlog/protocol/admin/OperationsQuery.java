package io.quorumlog.protocol.admin;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRequestException;

/**
 * A query of the operator's commands, for which Kafka has no API. It travels as the only resource
 * of a DescribeConfigs request, so Kafka's admin client routes and authenticates it. Names and
 * values are text, because a command also queries the releases before and after its own.
 *
 * @param nodeIds the nodes to stop, or the brokers to describe; empty for all brokers
 */
public record OperationsQuery(Kind kind, NavigableSet<Integer> nodeIds) {
  /** No Kafka client describes a resource of this type. */
  public static final ConfigResource.Type RESOURCE_TYPE = ConfigResource.Type.UNKNOWN;

  /** What is asked. The constants' names are sent. */
  public enum Kind {
    /** The value of each result entry is a reason why the nodes must not stop together. */
    STOP_CHECK,
    /** Like {@link #STOP_CHECK}, but accepts the outage of what needs all its replicas. */
    STOP_CHECK_IGNORING_UNREPLICATED,
    /** The result has the entries of a {@link BrokerStatus} for each registered broker. */
    BROKER_STATUS,
    /** The result has the entries of the {@link ProcessInventory}. */
    PROCESS_INVENTORY
  }

  /** Throws the exception of INVALID_REQUEST unless {@code name} is from {@link #formatName}. */
  public static OperationsQuery parseName(String name) {
    String[] words = name.split(" ", -1);
    try {
      return new OperationsQuery(
          Kind.valueOf(words[0]),
          Arrays.stream(words)
              .skip(1)
              .map(Integer::valueOf)
              .collect(Collectors.toCollection(TreeSet::new)));
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(
          "A resource of type %s must be named by one of %s and node ids."
              .formatted(RESOURCE_TYPE, List.of(Kind.values())),
          e);
    }
  }

  public String formatName() {
    return kind + nodeIds.stream().map(nodeId -> " " + nodeId).collect(Collectors.joining());
  }
}
