package io.quorumlog.simulated;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.ObjectStore;
import io.quorumlog.runtime.Worker;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bucket that outlives all machines. A request takes effect at one instant, possibly after its
 * sender has given up or crashed. The run fails if a key is ever sent with two contents.
 */
public final class SimulatedObjectStore {
  private static final int PAGE_SIZE = 7;
  private static final Duration MAX_LATENCY = Duration.ofMillis(10);
  private static final Duration MAX_HANG = Duration.ofSeconds(4);

  /** A kind of request. */
  public enum Operation {
    PUT,
    GET,
    LIST,
    DELETE
  }

  private enum Fault {
    NONE,
    REFUSAL,
    ERROR_AFTER_EFFECT,
    LATE_EFFECT,
    /** A read returns a wrong byte. A first write succeeds, but stores a wrong byte or nothing. */
    CORRUPTION
  }

  private final Simulator simulator;
  private final RandomGenerator random;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Map<String, byte[]> sentContents = new HashMap<>();
  private final List<Runnable> heldRequests = new ArrayList<>();
  private BiPredicate<Operation, String> holdFilter = (_, _) -> false;
  private Runnable deletionListener = () -> {};
  private double faultProbability;
  private int maxReadBytes;
  private String endpoint = "store";
  private String bucketName = "records";

  public SimulatedObjectStore(Simulator simulator) {
    this.simulator = simulator;
    this.random = simulator.createRandom();
  }

  /** Returns a client whose callbacks run on {@code loop}. */
  public ObjectStore connectClient(EventLoop loop) {
    return new Client(loop);
  }

  /** Returns the size of the largest response to a GET. */
  public int getMaxReadBytes() {
    return maxReadBytes;
  }

  public void setEndpoint(String endpoint) {
    this.endpoint = endpoint;
  }

  /** Acts like a copy of all objects to another bucket, which every client then uses. */
  public void setBucketName(String bucketName) {
    this.bucketName = bucketName;
  }

  /** Sets the share of the requests that fail, hang or are corrupted. */
  public void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  /** Makes the later requests whose operation and key match hang until {@link #releaseRequests}. */
  public void holdRequests(BiPredicate<Operation, String> filter) {
    holdFilter = filter;
  }

  public int getHeldRequestCount() {
    return heldRequests.size();
  }

  /** Lets the held requests take effect, and holds no more. */
  public void releaseRequests() {
    holdFilter = (_, _) -> false;
    heldRequests.forEach(request -> simulator.schedule(drawDelay(MAX_LATENCY), request));
    heldRequests.clear();
  }

  public void setDeletionListener(Runnable listener) {
    deletionListener = listener;
  }

  /** Returns the contents by key, which a test may change. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  public List<String> listKeys(String prefix) {
    return streamKeys(prefix).toList();
  }

  /** Returns whether the object exists with the bytes that were sent. */
  public boolean isIntact(String key) {
    return objects.containsKey(key) && Arrays.equals(objects.get(key), sentContents.get(key));
  }

  private Stream<String> streamKeys(String prefix) {
    return objects.tailMap(prefix).keySet().stream().takeWhile(key -> key.startsWith(prefix));
  }

  private Duration drawDelay(Duration maxDelay) {
    return Duration.ofNanos(random.nextLong(maxDelay.toNanos()));
  }

  private Fault drawFault() {
    return random.nextDouble() < faultProbability
        ? Fault.values()[random.nextInt(1, Fault.values().length)]
        : Fault.NONE;
  }

  private byte[] corruptBytes(byte[] bytes) {
    byte[] corrupted = bytes.clone();
    corrupted[random.nextInt(bytes.length)] ^= 1;
    return corrupted;
  }

  private void storeObject(String key, byte[] bytes, Fault fault) {
    byte[] previous = sentContents.putIfAbsent(key, bytes);
    if (previous != null && !Arrays.equals(previous, bytes)) {
      throw new AssertionError("SimulatedObjectStore: key=%s was overwritten".formatted(key));
    }
    if (fault != Fault.CORRUPTION || previous != null || bytes.length == 0) {
      objects.put(key, bytes);
    } else if (random.nextBoolean()) {
      objects.put(key, corruptBytes(bytes));
    }
  }

  private byte[] readRange(String key, int position, int length, Fault fault) throws IOException {
    byte[] bytes = objects.get(key);
    if (bytes == null || position >= bytes.length) {
      throw new FileNotFoundException(key);
    }
    byte[] range = Arrays.copyOfRange(bytes, position, Math.min(bytes.length, position + length));
    maxReadBytes = Math.max(maxReadBytes, range.length);
    return fault == Fault.CORRUPTION ? corruptBytes(range) : range;
  }

  private ObjectStore.Page listPage(String prefix, boolean groupsDirectories, String afterName) {
    List<String> names =
        streamKeys(prefix)
            .map(key -> key.substring(prefix.length()))
            .map(name -> groupsDirectories ? name.split("(?<=/)", 2)[0] : name)
            .filter(name -> name.compareTo(afterName) > 0)
            .distinct()
            .limit(PAGE_SIZE)
            .toList();
    return new ObjectStore.Page(names, names.size() < PAGE_SIZE ? null : names.getLast());
  }

  private final class Client implements ObjectStore {
    private final EventLoop loop;

    Client(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public String getEndpoint() {
      return endpoint;
    }

    @Override
    public String getBucketName() {
      return bucketName;
    }

    @Override
    public String getKeyPrefix() {
      return "";
    }

    @Override
    public void putObject(
        String key, List<ByteBuffer> parts, Runnable onSuccess, Consumer<IOException> onFailure) {
      var bytes = new ByteArrayOutputStream();
      parts.forEach(
          part ->
              bytes.write(part.array(), part.arrayOffset() + part.position(), part.remaining()));
      Fault fault = drawFault();
      sendRequest(
          Operation.PUT,
          key,
          fault,
          () -> {
            storeObject(key, bytes.toByteArray(), fault);
            return key;
          },
          _ -> onSuccess.run(),
          onFailure);
    }

    @Override
    public void getRange(
        String key,
        int position,
        int length,
        Consumer<byte[]> onSuccess,
        Consumer<IOException> onFailure) {
      Fault fault = drawFault();
      sendRequest(
          Operation.GET,
          key,
          fault,
          () -> readRange(key, position, length, fault),
          onSuccess,
          onFailure);
    }

    @Override
    public void listNames(
        String prefix,
        boolean groupsDirectories,
        @Nullable String token,
        Consumer<Page> onSuccess,
        Consumer<IOException> onFailure) {
      sendRequest(
          Operation.LIST,
          prefix,
          token == null || random.nextInt(8) == 0 ? drawFault() : Fault.NONE,
          () -> listPage(prefix, groupsDirectories, Objects.requireNonNullElse(token, "")),
          onSuccess,
          onFailure);
    }

    @Override
    public void deleteObject(String key, Runnable onSuccess, Consumer<IOException> onFailure) {
      sendRequest(
          Operation.DELETE,
          key,
          drawFault(),
          () -> {
            objects.remove(key);
            deletionListener.run();
            return key;
          },
          _ -> onSuccess.run(),
          onFailure);
    }

    private <T> void sendRequest(
        Operation operation,
        String key,
        Fault fault,
        Worker.Task<T> effect,
        Consumer<T> onSuccess,
        Consumer<IOException> onFailure) {
      simulator.countEvent("store." + operation);
      Runnable execution =
          () -> {
            Runnable response = applyEffect(fault, effect, onSuccess, onFailure);
            simulator.schedule(drawDelay(MAX_LATENCY), () -> loop.execute(response));
          };
      if (holdFilter.test(operation, key)) {
        heldRequests.add(execution);
      } else {
        simulator.schedule(
            drawDelay(fault == Fault.LATE_EFFECT ? MAX_HANG : MAX_LATENCY), execution);
      }
    }

    /** Returns the response. */
    private static <T> Runnable applyEffect(
        Fault fault,
        Worker.Task<T> effect,
        Consumer<T> onSuccess,
        Consumer<IOException> onFailure) {
      Runnable error = () -> onFailure.accept(new IOException("simulated " + fault));
      if (fault == Fault.REFUSAL) {
        return error;
      }
      try {
        T result = effect.run();
        return fault == Fault.ERROR_AFTER_EFFECT ? error : () -> onSuccess.accept(result);
      } catch (IOException e) {
        return () -> onFailure.accept(e);
      }
    }
  }
}
