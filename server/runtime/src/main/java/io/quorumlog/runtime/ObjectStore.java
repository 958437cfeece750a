package io.quorumlog.runtime;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bucket of immutable objects. One of a request's callbacks runs in a later task of the owning
 * event loop, unless the store hangs. A request that has failed may still take effect at any time.
 */
public interface ObjectStore {
  /**
   * A part of a listing.
   *
   * @param names the keys without the listed prefix
   * @param nextToken continues the listing, or is null at its end
   */
  record Page(List<String> names, @Nullable String nextToken) {}

  /** Returns the address of the server. */
  String getEndpoint();

  String getBucketName();

  /** Returns what precedes each key in the bucket. It is empty or ends with a slash. */
  String getKeyPrefix();

  /** Stores the concatenation of the heap buffers {@code parts}, which must not change. */
  void putObject(
      String key, List<ByteBuffer> parts, Runnable onSuccess, Consumer<IOException> onFailure);

  /**
   * Reads at most {@code length} bytes. It fails with a {@link FileNotFoundException} if the object
   * is absent or ends before {@code position}.
   */
  void getRange(
      String key,
      int position,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure);

  /**
   * Lists the keys that start with {@code prefix}.
   *
   * @param groupsDirectories whether to cut each name after its first slash, and list it once
   * @param token null for the first page
   */
  void listNames(
      String prefix,
      boolean groupsDirectories,
      @Nullable String token,
      Consumer<Page> onSuccess,
      Consumer<IOException> onFailure);

  /** Succeeds for an absent object too. */
  void deleteObject(String key, Runnable onSuccess, Consumer<IOException> onFailure);
}
