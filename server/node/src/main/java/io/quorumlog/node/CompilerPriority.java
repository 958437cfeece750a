package io.quorumlog.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the JVM's optimizing compiler on Linux. It needs more CPU time
 * after a start than recovery and catch-up together, and on a busy machine it would take an equal
 * share. {@code -XX:CompilerThreadPriority} also slows the first-tier compiler, which keeps code in
 * the interpreter. See journal/broker-return.md.
 */
final class CompilerPriority {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final String THREAD_NAME_PREFIX = "C2 Compiler";
  private static final int PRIO_PROCESS = 0;

  /** The index of the nice value among the fields of a thread's stat file that follow its name. */
  private static final int NICE_FIELD_INDEX = 16;

  /** A third of the weight of the other threads, so that the compiler is not starved. */
  private static final int NICE_INCREMENT = 5;

  private CompilerPriority() {}

  static void lowerOptimizerPriority() {
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        String status = Files.readString(thread.resolve("stat"));
        if (status.contains("(" + THREAD_NAME_PREFIX)) {
          String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
          setNiceValue(
              Integer.parseInt(thread.getFileName().toString()),
              Integer.parseInt(fields[NICE_FIELD_INDEX]) + NICE_INCREMENT);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot lower the priority of the optimizing compiler: {}", e.toString());
    }
  }

  @SuppressWarnings("restricted") // The JDK has no API for setpriority.
  private static void setNiceValue(int threadId, int niceValue) throws IOException {
    Linker linker = Linker.nativeLinker();
    int result;
    try {
      result =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("setpriority"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                  .invokeExact(PRIO_PROCESS, threadId, niceValue);
    } catch (Throwable cause) {
      throw new IOException("cannot call setpriority", cause);
    }
    if (result != 0) {
      throw new IOException(
          "setpriority refused niceValue=%d for threadId=%d".formatted(niceValue, threadId));
    }
  }
}
