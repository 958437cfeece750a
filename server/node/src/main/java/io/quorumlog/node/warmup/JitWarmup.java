package io.quorumlog.node.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.sun.management.UnixOperatingSystemMXBean;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.Setting;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Runs a {@link WarmupScenario} once, when the machine has spare CPU time and the process has spare
 * memory. The scenario is cancelled if load arrives, as it does soon after a cluster's start.
 *
 * <p>Its threads keep the normal priority. A thread that waits for a core delays every safepoint,
 * so one of low priority would pause the real node.
 */
public final class JitWarmup {
  public static final Setting<Boolean> ENABLED =
      Setting.ofBoolean(
          "jit.warmup.enable",
          true,
          "Whether the node fails over a private scratch cluster once after its start, so that its first real failover runs compiled code. That takes two idle cores for a few seconds.");

  private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);

  /** Its file system is in memory, so the scratch nodes' syncs reach no device. */
  private static final Path PARENT_DIRECTORY = Path.of("/dev/shm");

  /** A warm-up occupies about two cores, so the warm-ups of a machine take at most half of it. */
  private static final int CORES_PER_SLOT = 4;

  private static final int MIN_CORE_COUNT = 2;

  /** A cancelled warm-up is repeated, and the code that it has compiled stays. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final long MIN_FREE_HEAP_BYTES = 256L << 20;
  private static final long MIN_FREE_FILE_BYTES = 48L << 20;
  private static final int MIN_FREE_DESCRIPTOR_COUNT = 2048;

  private final WarmupScenario scenario;
  private final SystemRuntime runtime;
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private MachineLoad lastSample = new MachineLoad(0, 0, 0);
  private long lastSampleNanos;

  private JitWarmup(WarmupScenario scenario, SystemRuntime runtime) {
    this.scenario = scenario;
    this.runtime = runtime;
  }

  /** Starts a thread that runs {@code scenario} no earlier than {@code delay} from now. */
  public static void startWarmup(WarmupScenario scenario, SystemRuntime runtime, Duration delay) {
    if (Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT) {
      Thread.ofPlatform()
          .group(new ThreadGroup("jit-warmup"))
          .name("jit-warmup")
          .daemon()
          .start(() -> new JitWarmup(scenario, runtime).runWarmup(delay));
    }
  }

  private void runWarmup(Duration delay) {
    try {
      Thread.sleep(delay);
      for (int attempt = 1; !tryWarmup(); attempt++) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new CancellationException(
              "the machine became busy in each of %d attempts".formatted(attempt));
        }
      }
    } catch (IOException
        | InterruptedException
        | ExecutionException
        | TimeoutException
        | RuntimeException e) {
      LOG.info(
          "The JIT warm-up has ended early, so the first failover may be slower: {}", e.toString());
    }
  }

  /** Returns false if the machine has become busy meanwhile. */
  private boolean tryWarmup()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    long startNanos;
    try (WarmupSlot slot = waitForSlot()) {
      startNanos = System.nanoTime();
      runWithoutLogging(slot.getDirectory());
    } catch (CancellationException _) {
      LOG.info("Cancelled the JIT warm-up, because other processes need the machine's cores");
      return false;
    }
    runtime.countEvent("jit.warmup_completed");
    LOG.info(
        "Completed the JIT warm-up in {} ms",
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return true;
  }

  private WarmupSlot waitForSlot() throws IOException, InterruptedException {
    int slotCount = Math.max(1, coreCount / CORES_PER_SLOT);
    measureLoad();
    while (true) {
      TimeUnit.NANOSECONDS.sleep(Timing.POLL_INTERVAL_NANOS);
      if (measureLoad().admitsWarmup(coreCount) && hasSpareResources()) {
        WarmupSlot slot = WarmupSlot.tryAcquire(PARENT_DIRECTORY, slotCount);
        if (slot != null) {
          return slot;
        }
      }
    }
  }

  private boolean hasMachineBecomeBusy() {
    return System.nanoTime() - lastSampleNanos >= Timing.POLL_INTERVAL_NANOS
        && measureLoad().cancelsWarmup(coreCount);
  }

  /** Returns the load since the previous call. */
  private MachineLoad measureLoad() {
    MachineLoad previousSample = lastSample;
    lastSample = MachineLoad.sampleLoad();
    lastSampleNanos = System.nanoTime();
    return lastSample.subtract(previousSample);
  }

  /** Returns whether a warm-up leaves the real node several times what it takes. */
  private static boolean hasSpareResources() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() >= MIN_FREE_HEAP_BYTES
        && PARENT_DIRECTORY.toFile().getUsableSpace() >= MIN_FREE_FILE_BYTES
        && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount()
            >= MIN_FREE_DESCRIPTOR_COUNT;
  }

  private void runWithoutLogging(Path directory)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    var context = (LoggerContext) LoggerFactory.getILoggerFactory();
    var filter = new ThreadGroupFilter(Thread.currentThread().getThreadGroup());
    context.addTurboFilter(filter);
    try {
      scenario.runFailovers(directory, this::hasMachineBecomeBusy);
    } finally {
      context.getTurboFilterList().remove(filter);
    }
  }

  /** Keeps the scratch cluster's fencings and elections out of the real node's log. */
  private static final class ThreadGroupFilter extends TurboFilter {
    private final ThreadGroup deniedGroup;

    ThreadGroupFilter(ThreadGroup deniedGroup) {
      this.deniedGroup = deniedGroup;
    }

    @Override
    public FilterReply decide(
        @Nullable Marker marker,
        ch.qos.logback.classic.Logger logger,
        Level level,
        @Nullable String format,
        Object @Nullable [] parameters,
        @Nullable Throwable cause) {
      return deniedGroup.equals(Thread.currentThread().getThreadGroup())
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }
}
