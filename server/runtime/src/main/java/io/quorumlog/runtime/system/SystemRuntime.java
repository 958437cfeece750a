package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.util.internal.PlatformDependent;
import io.quorumlog.common.DurationHistogram;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.Timing;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.LogLevels;
import io.quorumlog.runtime.LoopLoad;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SharedMemory;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NodeRuntime} of a real process. Event loops are held back until {@link #startLoops},
 * so that no callback races with the construction of the node. All threads are daemons.
 */
public final class SystemRuntime implements NodeRuntime, AutoCloseable {

  private final DurationHistogram syncDurations = new DurationHistogram();

  /**
   * The first reading of the clock is large enough that 0 can stand for the distant past. Its days
   * begin with those of the wall clock, so the periodic messages of all nodes arrive together, and
   * their receiver wakes once.
   */
  private final long originNanos =
      System.nanoTime()
          - Duration.ofDays(1).toNanos()
          - LocalTime.now(ZoneOffset.UTC).toNanoOfDay();

  private volatile MemoryBudget totalMemoryBudget;
  private volatile MemoryBudget memoryBudget;
  private volatile int featureLevel = FeatureLevels.MIN_SUPPORTED;

  // Confined to the broker's main loop.
  private int replicaCount;
  private long metadataBytes;

  private final DataDirectoryLock lock;
  private final Disk disk;
  private final SharedMemory sharedMemory;
  private final Transport transport;
  private final Consumer<Throwable> haltHandler;
  private final SecureRandom secureRandom = new SecureRandom();
  private final Map<String, LongAdder> eventCounts = new ConcurrentHashMap<>();
  private final List<SystemEventLoop> loops = new CopyOnWriteArrayList<>();
  private final List<ExecutorService> workerPools = new CopyOnWriteArrayList<>();
  private final AtomicBoolean halted = new AtomicBoolean();
  private final ExecutorService resolver =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("resolver").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final HostResolver hostResolver = new HostResolver(resolver, InetAddress::getByName);
  private final NetworkSecurity security;
  private final RejectionLog rejectionLog = new RejectionLog();
  private final Watchdog watchdog = new Watchdog();

  // Separate threads, so that a burst of clients cannot delay a handshake between nodes. A
  // connection has at most one task queued, and connections are limited.
  private final Executor nodeTlsExecutor = createWorkerThread("node-tls");
  private final Executor clientTlsExecutor = createWorkerThread("client-tls");

  private final Set<Channel> movingChannels = ConcurrentHashMap.newKeySet();
  private final Acceptor acceptor;
  private final Endpoint internalEndpoint;
  private volatile @Nullable LogLevels logLevels;
  private boolean loopsStarted;
  private int exitedLoopCount;
  private volatile boolean stopped;

  private SystemRuntime(
      Path dataDirectory,
      DataDirectoryLock lock,
      Endpoint internalEndpoint,
      Transport transport,
      NetworkSecurity security,
      MemoryBudget memoryBudget,
      SharedMemory sharedMemory,
      Consumer<FileChannel> openListener,
      Consumer<Throwable> haltHandler) {
    this.totalMemoryBudget = memoryBudget;
    this.memoryBudget = memoryBudget;
    this.lock = lock;
    this.internalEndpoint = internalEndpoint;
    this.disk = new SystemDisk(dataDirectory, syncDurations, openListener);
    this.sharedMemory = sharedMemory;
    this.transport = transport;
    this.security = security;
    this.haltHandler = haltHandler;

    SystemEventLoop acceptorLoop = addLoop("acceptor");
    this.acceptor = new Acceptor(acceptorLoop, transport);
    acceptorLoop.start();
  }

  /**
   * Creates and locks {@code dataDirectory}, and checks that {@code internalEndpoint} is free.
   *
   * @param haltHandler called once, on any thread, when the node halts; it should end the process
   * @throws StartupException if the directory is unusable or locked, or the address cannot be bound
   */
  public static SystemRuntime open(
      Path dataDirectory,
      Endpoint internalEndpoint,
      NetworkSecurity security,
      Consumer<Throwable> haltHandler) {
    return open(dataDirectory, internalEndpoint, Transport.selectFastest(), security, haltHandler);
  }

  /** Returns the machine's CPU counters, which are 0 without procfs. */
  public static LoopLoad sampleMachineLoad() {
    var threadState = new KernelThreadState();
    threadState.attachToCurrentThread();
    return threadState.readLoad(System.nanoTime(), 0);
  }

  /** Creates {@code dataDirectory} ahead of {@link #open}, which loads native libraries. */
  public static void createDataDirectory(Path dataDirectory) {
    DataDirectoryLock.createDirectory(dataDirectory);
  }

  /** Opens a runtime with a secret of its own, which no other node can connect to. */
  public static SystemRuntime open(
      Path dataDirectory, Endpoint internalEndpoint, Consumer<Throwable> haltHandler) {
    return open(
        dataDirectory,
        internalEndpoint,
        NetworkSecurity.createWithoutTls(
            List.of(ClusterSecret.generateText()), /* nodeId= */ 0, internalEndpoint),
        haltHandler);
  }

  /**
   * Opens the runtime of a temporary node beside this process's own. It stays within {@code
   * memoryBudget}, and keeps its shared memory in the parent of {@code dataDirectory}.
   *
   * @param openListener gets each file that the node opens, because {@link #close} closes none
   */
  public static SystemRuntime openScratch(
      Path dataDirectory,
      NetworkSecurity security,
      MemoryBudget memoryBudget,
      Consumer<FileChannel> openListener,
      Consumer<Throwable> haltHandler) {
    return new SystemRuntime(
        dataDirectory,
        DataDirectoryLock.acquire(dataDirectory),
        security.advertisedEndpoint,
        Transport.selectFastest(),
        security,
        memoryBudget,
        new SystemSharedMemory(dataDirectory.resolve("..").normalize(), dataDirectory),
        openListener,
        haltHandler);
  }

  static SystemRuntime open(
      Path dataDirectory,
      Endpoint internalEndpoint,
      Transport transport,
      NetworkSecurity security,
      Consumer<Throwable> haltHandler) {
    SystemRuntime runtime =
        new SystemRuntime(
            dataDirectory,
            DataDirectoryLock.acquire(dataDirectory),
            internalEndpoint,
            transport,
            security,
            new MemoryBudget(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory()),
            new SystemSharedMemory(dataDirectory),
            _ -> {},
            haltHandler);
    try {
      Acceptor.checkInternalPort(internalEndpoint);
    } catch (StartupException e) {
      runtime.close();
      throw e;
    }
    return runtime;
  }

  /**
   * Lets the event loops run and starts accepting on the internal port. Later loops start at once.
   */
  public synchronized void startLoops() {
    if (!loopsStarted && !stopped) {
      loopsStarted = true;
      loops.forEach(SystemEventLoop::start);
      acceptor.startAcceptingNodes(internalEndpoint);
    }
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return createSystemLoop(name);
  }

  synchronized SystemEventLoop createSystemLoop(String name) {
    SystemEventLoop loop = addLoop(name);
    if (loopsStarted) {
      loop.start();
    }
    return loop;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public void reserveHeap(long sizeBytes) {
    MemoryBudget total = totalMemoryBudget;
    totalMemoryBudget = new MemoryBudget(total.heapBytes() - sizeBytes, total.directBytes());
    setReplicaCount(replicaCount);
  }

  @Override
  public void setReplicaCount(int replicaCount) {
    this.replicaCount = replicaCount;
    memoryBudget = totalMemoryBudget.subtractStoredState(replicaCount, metadataBytes);
  }

  @Override
  public void setMetadataBytes(long metadataBytes) {
    this.metadataBytes = metadataBytes;
    memoryBudget = totalMemoryBudget.subtractStoredState(replicaCount, metadataBytes);
  }

  @Override
  public long getMaxHeapBytes() {
    return totalMemoryBudget.heapBytes();
  }

  /** Returns the duration of each event loop's longest recent task, by the loop's name. */
  public Map<String, Double> getLongestTaskSeconds() {
    Map<String, Double> secondsByName = new TreeMap<>();
    loops.forEach(
        loop -> secondsByName.merge(loop.getName(), loop.getLongestTaskNanos() / 1e9, Math::max));
    return secondsByName;
  }

  @Override
  public SharedMemory getSharedMemory() {
    return sharedMemory;
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public void setFeatureLevel(int clusterLevel) {
    featureLevel = Math.max(clusterLevel, FeatureLevels.MIN_SUPPORTED);
  }

  @Override
  public void countEvent(String eventName) {
    eventCounts.computeIfAbsent(eventName, _ -> new LongAdder()).increment();
  }

  @Override
  public @Nullable LogLevels findLogLevels() {
    return logLevels;
  }

  public void setLogLevels(LogLevels newLogLevels) {
    logLevels = newLogLevels;
  }

  public DurationHistogram getSyncDurations() {
    return syncDurations;
  }

  /** Returns the totals of {@link #countEvent}. */
  public NavigableMap<String, Long> getEventCounts() {
    NavigableMap<String, Long> totals = new TreeMap<>();
    eventCounts.forEach((name, count) -> totals.put(name, count.sum()));
    return totals;
  }

  @Override
  public void halt(Throwable cause) {
    if (halted.compareAndSet(false, true)) {
      try {
        haltHandler.accept(cause);
      } finally {
        signalStop();
      }
    }
  }

  /**
   * Lets each loop finish its iteration and each worker its task, then closes all sockets and
   * unlocks the directory.
   */
  @Override
  public void close() {
    signalStop();
    long deadlineNanos = System.nanoTime() + Timing.STOP_TIMEOUT_NANOS;
    try {
      for (SystemEventLoop loop : loops) {
        loop.awaitTermination(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
      for (ExecutorService pool : workerPools) {
        pool.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    lock.release();
  }

  /** After a halt, no further callback runs and no further frame is sent. */
  boolean isHalted() {
    return halted.get();
  }

  /**
   * A halted runtime may never be closed, and its peers must still see every connection end. A
   * moving channel may have registered while its new loop stopped. Only that thread may close it.
   */
  synchronized void handleLoopExit() {
    boolean isLastLoop = ++exitedLoopCount == loops.size();
    for (Channel channel : movingChannels) {
      if (channel.isRegistered() ? channel.eventLoop().inEventLoop() : isLastLoop) {
        channel.unsafe().closeForcibly();
      }
    }
  }

  boolean isStopped() {
    return stopped || halted.get();
  }

  long getNanos() {
    return System.nanoTime() - originNanos;
  }

  Acceptor getAcceptor() {
    return acceptor;
  }

  /** Returns the channels on their way between two loops. A loop that stops does not close them. */
  Set<Channel> getMovingChannels() {
    return movingChannels;
  }

  public NetworkSecurity getSecurity() {
    return security;
  }

  public Watchdog getWatchdog() {
    return watchdog;
  }

  SecureRandom getSecureRandom() {
    return secureRandom;
  }

  RejectionLog getRejectionLog() {
    return rejectionLog;
  }

  Executor getNodeTlsExecutor() {
    return nodeTlsExecutor;
  }

  Executor getClientTlsExecutor() {
    return clientTlsExecutor;
  }

  HostResolver getHostResolver() {
    return hostResolver;
  }

  Executor getResolver() {
    return resolver;
  }

  Executor createWorkerThread(String name) {
    ExecutorService pool = createThreadPool(name, 1);
    workerPools.add(pool);
    return pool;
  }

  private SystemEventLoop addLoop(String name) {
    SystemEventLoop loop =
        new SystemEventLoop(this, transport, name, new SplittableRandom(secureRandom.nextLong()));
    loops.add(loop);
    return loop;
  }

  /** Never interrupts a thread, because an interrupt closes the file channel that it is using. */
  private void signalStop() {
    stopped = true;
    resolver.shutdown();
    workerPools.forEach(ExecutorService::shutdown);
    loops.forEach(SystemEventLoop::wakeForStop);
  }

  /** Returns a pool that starts its threads on demand and ignores tasks after its shutdown. */
  private static ThreadPoolExecutor createThreadPool(String name, int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        10,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
