package io.quorumlog.launcher;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Linux signals, sent with kill(2) so that the caller knows the instant of sending. */
public enum Signal {
  KILL(9),
  TERM(15),
  CONT(18),
  STOP(19);

  private static final MethodHandle KILL_FUNCTION = linkKillFunction();

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Does nothing if the process has exited. */
  public void sendTo(long pid) {
    // kill(2) takes 0 and negative values for process groups.
    if (pid <= 0) {
      throw new IllegalArgumentException("pid must be positive, got " + pid);
    }
    try {
      int _ = (int) KILL_FUNCTION.invokeExact(Math.toIntExact(pid), number);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot send SIG%s to pid=%d".formatted(this, pid), e);
    }
  }

  @SuppressWarnings("restricted") // The JDK has no other way to send SIGSTOP or SIGCONT.
  private static MethodHandle linkKillFunction() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("kill"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
  }
}
