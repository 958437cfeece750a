package io.quorumlog.bench.stress;

/** One row of the stress run. */
public record StressLoad(String name, Action action) {

  /** Applies a load to the cluster, and throws if the cluster answers it wrongly or not at all. */
  @FunctionalInterface
  interface Action {
    /** Returns a few words on what was done. */
    String applyLoad(StressTarget target) throws Exception;
  }
}
