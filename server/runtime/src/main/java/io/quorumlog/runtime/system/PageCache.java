package io.quorumlog.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Evicts chosen files from Linux's page cache, which needs no privileges and spares other files.
 */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN = findFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle FDATASYNC = findFunction("fdatasync", JAVA_INT);
  private static final MethodHandle FADVISE =
      findFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle CLOSE = findFunction("close", JAVA_INT);

  private PageCache() {}

  /**
   * Syncs and evicts every file under {@code path}. Pages that a process has mapped stay, and files
   * that are deleted meanwhile are skipped.
   */
  public static void evictFiles(Path path) throws IOException {
    File[] children = path.toFile().listFiles();
    if (children != null) {
      for (File child : children) {
        evictFiles(child.toPath());
      }
    } else if (!evictFile(path) && path.toFile().exists()) {
      throw new IOException("cannot evict %s from the page cache".formatted(path));
    }
  }

  private static boolean evictFile(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor < 0) {
        return false;
      }
      boolean isEvicted =
          (int) FDATASYNC.invokeExact(descriptor) == 0
              && (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED) == 0;
      return (int) CLOSE.invokeExact(descriptor) == 0 && isEvicted;
    } catch (Throwable cause) {
      throw new IllegalStateException("cannot call the C library for " + file, cause);
    }
  }

  @SuppressWarnings("restricted") // The JDK has no API for posix_fadvise.
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
