package io.quorumlog.node.config;

/**
 * What a node does with one configuration key.
 *
 * @param remark the reason and the remedy; empty for a key that is applied as expected
 */
record KeyFinding(Outcome outcome, String key, String remark) {
  /** In the order in which a report lists them. */
  enum Outcome {
    APPLIED,
    /** The key has no effect here, and the node starts. */
    IGNORED,
    /** The node does not start. */
    REFUSED
  }
}
