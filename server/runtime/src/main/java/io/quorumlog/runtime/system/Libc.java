package io.quorumlog.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * Calls C functions that take up to seven integers or pointers and return an int. Linux passes
 * those in the same way to every such function, variadic or not, so one method handle serves all.
 */
final class Libc {
  private static final int MAX_ARGUMENT_COUNT = 7;

  @SuppressWarnings("restricted") // The JDK has no API for these functions.
  private static final MethodHandle CALL_HANDLE =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG));

  private Libc() {}

  /** Throws if the C library lacks {@code name}. */
  static MemorySegment findFunction(String name) throws IOException {
    return Linker.nativeLinker()
        .defaultLookup()
        .find(name)
        .orElseThrow(() -> new IOException("the C library has no function " + name));
  }

  static int callFunction(String name, long... arguments) throws IOException {
    MemorySegment function = findFunction(name);
    long[] all = Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT);
    try {
      return (int)
          CALL_HANDLE.invokeExact(function, all[0], all[1], all[2], all[3], all[4], all[5], all[6]);
    } catch (Throwable cause) {
      throw new IOException("cannot call function " + name, cause);
    }
  }

  /** Like {@link #callFunction}, but throws if the result is negative. */
  static int callChecked(String name, long... arguments) throws IOException {
    int result = callFunction(name, arguments);
    if (result < 0) {
      throw new IOException(
          "%s failed with arguments %s".formatted(name, Arrays.toString(arguments)));
    }
    return result;
  }
}
