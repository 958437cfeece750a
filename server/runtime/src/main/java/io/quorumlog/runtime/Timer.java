package io.quorumlog.runtime;

/** A scheduled task. */
public interface Timer {
  /** Prevents the task from running. Has no effect if it has run or was cancelled. */
  void cancel();
}
