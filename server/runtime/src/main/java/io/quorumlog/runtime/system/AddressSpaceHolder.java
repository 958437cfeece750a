package io.quorumlog.runtime.system;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes Linux close a crashed node's sockets at once, instead of after freeing its memory. A child
 * process shares the address space, but no file, and exits shortly after the node.
 *
 * <p>No Java code can run in that process, so it runs a chain of system calls that makecontext(3)
 * has linked. See journal/first-failover.md.
 */
public final class AddressSpaceHolder {
  private static final Logger LOG = LoggerFactory.getLogger(AddressSpaceHolder.class);

  /** Freeing the memory takes CPU time that the failover needs. */
  private static final long EXIT_DELAY_MILLIS = 300;

  private static final long STACK_BYTES = 16 << 10;

  // The constants of Linux and the layout of glibc's ucontext_t, on x86-64.
  private static final long CLONE_VM = 0x100;
  private static final long O_CLOEXEC = 0x80000;
  private static final long PR_SET_NAME = 15;
  private static final long SYS_READ = 0;
  private static final long SYS_POLL = 7;
  private static final long SYS_EXIT = 60;
  private static final long SYS_CHDIR = 80;
  private static final long SYS_PRCTL = 157;
  private static final long SYS_CLOSE_RANGE = 436;
  private static final long CONTEXT_BYTES = 1024;
  private static final long LINK_OFFSET = 8;
  private static final long STACK_POINTER_OFFSET = 16;
  private static final long STACK_SIZE_OFFSET = 32;
  private static final long SIGNAL_MASK_OFFSET = 296;

  private record SystemCall(long number, long first, long second, long third) {}

  private AddressSpaceHolder() {}

  /**
   * Starts the process, unless the platform refuses. It shares the thread-local storage of the
   * calling thread, which therefore must never end.
   */
  public static void startHolder() {
    if (!System.getProperty("os.name").equals("Linux")
        || !System.getProperty("os.arch").equals("amd64")) {
      return;
    }
    try {
      // Without this system call, the process would keep every socket open.
      Libc.callChecked("syscall", SYS_CLOSE_RANGE, Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
      MemorySegment pipe = Arena.global().allocate(ValueLayout.JAVA_INT, 2);
      Libc.callChecked("pipe2", pipe.address(), O_CLOEXEC);
      long readDescriptor = pipe.get(ValueLayout.JAVA_INT, 0);
      long context =
          linkContexts(
              List.of(
                  new SystemCall(SYS_CLOSE_RANGE, 0, readDescriptor - 1, 0),
                  new SystemCall(SYS_CLOSE_RANGE, readDescriptor + 1, Integer.MAX_VALUE, 0),
                  new SystemCall(SYS_CHDIR, Arena.global().allocateFrom("/").address(), 0, 0),
                  new SystemCall(
                      SYS_PRCTL,
                      PR_SET_NAME,
                      Arena.global().allocateFrom("memory-holder").address(),
                      0),
                  // Returns when the node's exit closes the other end.
                  new SystemCall(SYS_READ, readDescriptor, pipe.address(), 1),
                  new SystemCall(SYS_POLL, 0, 0, EXIT_DELAY_MILLIS),
                  new SystemCall(SYS_EXIT, 0, 0, 0)));
      Libc.callChecked(
          "clone",
          Libc.findFunction("setcontext").address(),
          allocateStack() + STACK_BYTES,
          CLONE_VM,
          context);
    } catch (IOException e) {
      LOG.info("A crash will close the sockets only after the memory is freed: {}", e.getMessage());
    }
  }

  /**
   * Returns the address of a context that makes {@code calls} in turn, with all signals blocked.
   */
  private static long linkContexts(List<SystemCall> calls) throws IOException {
    long nextAddress = 0;
    for (SystemCall call : calls.reversed()) {
      MemorySegment context = Arena.global().allocate(CONTEXT_BYTES, 64);
      Libc.callChecked("getcontext", context.address());
      context.set(ValueLayout.JAVA_LONG, LINK_OFFSET, nextAddress);
      context.set(ValueLayout.JAVA_LONG, STACK_POINTER_OFFSET, allocateStack());
      context.set(ValueLayout.JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
      context.set(ValueLayout.JAVA_LONG, SIGNAL_MASK_OFFSET, -1L);
      nextAddress = context.address();
      var _ =
          Libc.callFunction(
              "makecontext",
              nextAddress,
              Libc.findFunction("syscall").address(),
              4,
              call.number(),
              call.first(),
              call.second(),
              call.third());
    }
    return nextAddress;
  }

  private static long allocateStack() {
    return Arena.global().allocate(STACK_BYTES, 64).address();
  }
}
