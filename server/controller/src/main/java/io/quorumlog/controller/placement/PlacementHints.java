package io.quorumlog.controller.placement;

/**
 * What suggests which topics a new one will share clients with.
 *
 * @param group the value of {@code placement.group}, or empty
 * @param principal who creates the topic, or empty if the client is anonymous
 */
public record PlacementHints(String topicName, String group, String principal) {}
