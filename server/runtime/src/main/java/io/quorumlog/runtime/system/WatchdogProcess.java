package io.quorumlog.runtime.system;

import io.quorumlog.runtime.system.WatchdogTable.SocketKind;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * A broker's child process, which resets the client connections while the broker's main loop does
 * not run. The kernel would keep them open, and clients would wait for their own timeouts. It also
 * tells the controllers when the broker only waits for a core or for its garbage collector.
 *
 * <p>It holds a socket only for the instant of its reset, and exits with the broker. Its argument
 * is the broker's pid, and its standard input is the {@link WatchdogTable}.
 */
final class WatchdogProcess {
  static final int PROGRESS_INTERVAL_MILLIS = 100;

  /** Counted in this process's own waits, so that a pause of the whole machine is no freeze. */
  private static final int FREEZE_INTERVAL_COUNT = 6;

  /**
   * The heartbeat that is due after 100 ms is then more than half an interval late, and the report
   * leaves at least 140 ms before the default session timeout ends.
   */
  private static final int PAUSE_MILLIS = 160;

  // These numbers are the same on all architectures.
  private static final long SYS_PIDFD_OPEN = 434;
  private static final long SYS_PIDFD_GETFD = 438;
  private static final int POLLIN = 1;
  private static final int SOCKADDR_BYTES = 16;

  /** The number on x86-64, AArch64 and RISC-V. If the call fails, the socket is not reset. */
  private static final int SIOCOUTQ = 0x5411;

  private final WatchdogTable table = new WatchdogTable(Path.of("/proc/self/fd/0"));
  private final long brokerPid;
  private final int brokerHandle;

  /** The struct pollfd of {@link #brokerHandle}, which becomes readable when the broker exits. */
  private final MemorySegment exitPoll;

  /** A struct sockaddr of the family AF_UNSPEC, which is 0. */
  private final MemorySegment unspecifiedAddress = Arena.global().allocate(SOCKADDR_BYTES);

  private final MemorySegment unacknowledgedBytes = Arena.global().allocate(ValueLayout.JAVA_INT);

  private WatchdogProcess(long brokerPid) throws IOException {
    this.brokerPid = brokerPid;
    brokerHandle = Libc.callChecked("syscall", SYS_PIDFD_OPEN, brokerPid, 0);
    exitPoll = Arena.global().allocateFrom(ValueLayout.JAVA_INT, brokerHandle, POLLIN);
  }

  public static void main(String[] arguments) {
    long brokerPid = Long.parseLong(arguments[0]);
    try {
      var watchdog = new WatchdogProcess(brokerPid);
      // The pid may belong to another process by now.
      if (isChildOf(brokerPid)) {
        watchdog.watchBroker();
      }
    } catch (IOException e) {
      if (isChildOf(brokerPid)) {
        System.err.println(
            "quorumlog: the watchdog, which frees the clients of a frozen broker, needs Linux 5.6 and permission for pidfd_getfd: "
                + e.getMessage());
      }
    }
  }

  private static boolean isChildOf(long pid) {
    return ProcessHandle.current().parent().filter(parent -> parent.pid() == pid).isPresent();
  }

  private void watchBroker() throws IOException {
    // Reports a missing permission at start-up.
    Libc.callChecked("close", Libc.callChecked("syscall", SYS_PIDFD_GETFD, brokerHandle, 2, 0));
    // Loads the classes that a report would otherwise wait for.
    var _ = ProcessThreads.hasRunnableThread(brokerPid);
    int progressCount = 0;
    long missedCount = 0;
    while (Libc.callFunction("poll", exitPoll.address(), 1, PROGRESS_INTERVAL_MILLIS) <= 0) {
      if (table.getHeartbeatLoopSilenceMillis() >= PAUSE_MILLIS) {
        reportPauseIfRunnable(progressCount);
      }
      missedCount = table.getProgressCount() == progressCount ? missedCount + 1 : 0;
      progressCount = table.getProgressCount();
      if (missedCount >= FREEZE_INTERVAL_COUNT) {
        resetSockets(/* includesHeartbeats= */ missedCount == FREEZE_INTERVAL_COUNT, progressCount);
      }
    }
  }

  private void reportPauseIfRunnable(int progressCount) throws IOException {
    int descriptor = table.getPauseReportDescriptor();
    int entry = table.getEntry(descriptor);
    if (entry > 0
        && WatchdogTable.getKind(entry) == SocketKind.PAUSE_REPORT
        && ProcessThreads.hasRunnableThread(brokerPid)) {
      resetSocket(descriptor, entry, progressCount);
    }
  }

  private void resetSockets(boolean includesHeartbeats, int progressCount) throws IOException {
    for (int descriptor = 0; descriptor < table.getDescriptorBound(); descriptor++) {
      int entry = table.getEntry(descriptor);
      if (entry > 0
          && WatchdogTable.getKind(entry) != SocketKind.PAUSE_REPORT
          && (includesHeartbeats || WatchdogTable.getKind(entry) != SocketKind.HEARTBEAT)
          && table.getProgressCount() == progressCount) {
        resetSocket(descriptor, entry, progressCount);
      }
    }
  }

  private void resetSocket(int descriptor, int entry, int progressCount) throws IOException {
    int socket = Libc.callFunction("syscall", SYS_PIDFD_GETFD, brokerHandle, descriptor, 0);
    if (socket < 0) {
      return;
    }
    if (WatchdogTable.getKind(entry) == SocketKind.LISTENER) {
      closeNewConnections(socket, progressCount);
    } else if ((WatchdogTable.getKind(entry) != SocketKind.CLIENT_WITH_UNREPEATABLE_REQUESTS
            || isSendQueueEmpty(socket))
        && table.replaceEntry(descriptor, entry, -entry)) {
      sendReset(socket);
    }
    var _ = Libc.callFunction("close", socket);
  }

  /** Unlike shutdown(2), this also discards the requests that the broker has not read. */
  private void sendReset(int socket) throws IOException {
    var _ = Libc.callFunction("connect", socket, unspecifiedAddress.address(), SOCKADDR_BYTES);
  }

  private boolean isSendQueueEmpty(int socket) throws IOException {
    return Libc.callFunction("ioctl", socket, SIOCOUTQ, unacknowledgedBytes.address()) == 0
        && unacknowledgedBytes.get(ValueLayout.JAVA_INT, 0) == 0;
  }

  /** The socket keeps listening, so a broker that resumes has nothing to repair. */
  private void closeNewConnections(int listener, int progressCount) throws IOException {
    while (table.getProgressCount() == progressCount) {
      int connection = Libc.callFunction("accept", listener, 0, 0);
      if (connection < 0) {
        return;
      }
      // The command confirm-stopped tells a frozen broker from a proxy by the reset.
      sendReset(connection);
      var _ = Libc.callFunction("close", connection);
    }
  }
}
