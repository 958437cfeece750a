package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.WatchdogTable.SocketKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The broker's side of its {@link WatchdogProcess}. See journal/silent-brokers.md. */
public final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  /** The argument of prctl(2) that admits one process under the Yama security module. */
  private static final long PR_SET_PTRACER = 0x59616d61;

  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-Xint",
          "-Xmx16m",
          "-Xmn1m",
          "-Xms4m",
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          // Without relocation, the watchdogs of a machine share the pages of their class archive.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:ArchiveRelocationMode=0",
          "--enable-native-access=ALL-UNNAMED");

  private final Map<Integer, ResetPermit> permitsByDescriptor = new ConcurrentHashMap<>();
  private final AtomicBoolean watchesHeartbeatLoop = new AtomicBoolean();
  private volatile @Nullable WatchdogTable table;

  /**
   * Starts the process, which watches {@code loop} and ends with this one. Only sockets that are
   * opened later are covered. The node runs without it if the platform refuses.
   *
   * @param cacheOption a JVM option that names an AOT cache to read or write, or null
   */
  public void startProcess(EventLoop loop, @Nullable String cacheOption) {
    try {
      Path file = Files.createTempFile(Path.of("/dev/shm"), "watchdog-", null);
      try {
        // Allocates the pages. On a full file system, a store to an unallocated page raises SIGBUS.
        Files.write(file, new byte[WatchdogTable.SIZE_BYTES]);
        var newTable = new WatchdogTable(file);
        Process process = spawnProcess(file, cacheOption);
        // Without Yama the call fails, and is not needed.
        var _ = Libc.callFunction("prctl", PR_SET_PTRACER, process.pid(), 0, 0, 0);
        table = newTable;
        loop.execute(() -> reportProgress(loop, newTable::recordProgress));
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      LOG.warn(
          "Cannot start the watchdog, which frees the clients of a frozen broker: {}",
          e.toString());
    }
  }

  /** Covers {@code listener} and the connections that it accepts. */
  void watchListener(Channel listener) {
    watchSocket(listener, SocketKind.LISTENER);
    ResetPermit.expireOnClose(listener);
    // A connection needs its permit before it reaches the watched loop, which may be frozen.
    listener
        .pipeline()
        .addAfter(
            listener.pipeline().context(DescriptorLimit.class).name(),
            null,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                watchSocket((Channel) accepted, SocketKind.CLIENT);
                context.fireChannelRead(accepted);
              }
            });
  }

  void watchHeartbeatSocket(Channel channel) {
    watchSocket(channel, SocketKind.HEARTBEAT);
    ResetPermit.expireOnClose(channel);
  }

  /** {@code heartbeatLoop} is the current loop, and the same in each call. */
  void watchPauseReportSocket(Channel channel, EventLoop heartbeatLoop) {
    WatchdogTable currentTable = table;
    if (currentTable != null && !watchesHeartbeatLoop.getAndSet(true)) {
      reportProgress(heartbeatLoop, currentTable::recordHeartbeatLoopProgress);
    }
    watchSocket(channel, SocketKind.PAUSE_REPORT);
    ResetPermit.expireOnClose(channel);
  }

  private void watchSocket(Channel channel, SocketKind kind) {
    WatchdogTable currentTable = table;
    if (currentTable != null
        && channel instanceof UnixChannel socket
        && socket.fd().intValue() < WatchdogTable.DESCRIPTOR_COUNT) {
      int descriptor = socket.fd().intValue();
      var permit = new ResetPermit(currentTable, descriptor, kind);
      // A socket's close is reported only after its descriptor has become free.
      ResetPermit previous = permitsByDescriptor.put(descriptor, permit);
      if (previous != null) {
        previous.expire();
      }
      currentTable.includeDescriptor(descriptor);
      if (kind == SocketKind.PAUSE_REPORT) {
        currentTable.setPauseReportDescriptor(descriptor);
      }
      permit.attachTo(channel);
      permit.grant();
    }
  }

  private static Process spawnProcess(Path tableFile, @Nullable String cacheOption)
      throws IOException {
    var builder =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    builder.command().addAll(JAVA_OPTIONS);
    if (cacheOption != null) {
      builder.command().add(cacheOption);
    }
    builder
        .command()
        .addAll(
            List.of(
                "-cp",
                System.getProperty("java.class.path"),
                WatchdogProcess.class.getName(),
                Long.toString(ProcessHandle.current().pid())));
    // The broker's agents and heap options do not apply.
    builder.environment().clear();
    return builder
        .redirectInput(tableFile.toFile())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static void reportProgress(EventLoop loop, Runnable recorder) {
    recorder.run();
    loop.scheduleAligned(
        TimeUnit.MILLISECONDS.toNanos(WatchdogProcess.PROGRESS_INTERVAL_MILLIS),
        () -> reportProgress(loop, recorder));
  }
}
