package io.quorumlog.node;

import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes and links the code of a failover at start-up, so that the first failover does not.
 * With {@code AOTCompileEagerly}, which controllers use, the JVM then also compiles the methods
 * that were hot in the training run. See journal/failover-at-load.md.
 */
final class ClassPreloader {
  /** Set by bin/quorumlog for a process that replays or records the profiles of an AOT cache. */
  private static final String ENABLING_PROPERTY = "quorumlog.preload";

  private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);
  private static final String CLASS_SUFFIX = ".class";

  private ClassPreloader() {}

  /** Initializes the classes of the modules that a failover runs on a node of {@code role}. */
  static void preloadClasses(NodeRole role) {
    if (!Boolean.getBoolean(ENABLING_PROPERTY)) {
      return;
    }
    List<String> modules =
        role == NodeRole.BROKER
            ? List.of("metadata", "replication", "protocol", "broker", "coordinator")
            : List.of("metadata", "controller");
    long startNanos = System.nanoTime();
    try {
      Path nodeJar =
          Path.of(ClassPreloader.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      for (String module : modules) {
        preloadJar(
            nodeJar.resolveSibling(
                nodeJar.getFileName().toString().replace("-node-", "-" + module + "-")));
      }
      LOG.info(
          "Preloaded the failover code in {} ms",
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (IOException | URISyntaxException | ReflectiveOperationException | RuntimeException e) {
      LOG.warn("Could not preload the failover code, so the first failover will be slower", e);
    }
  }

  private static void preloadJar(Path jarPath) throws IOException, ReflectiveOperationException {
    try (JarFile jar = new JarFile(jarPath.toFile())) {
      for (String entryName : jar.stream().map(JarEntry::getName).toList()) {
        if (entryName.endsWith(CLASS_SUFFIX) && !entryName.contains("-")) {
          Class<?> type =
              Class.forName(
                  entryName
                      .substring(0, entryName.length() - CLASS_SUFFIX.length())
                      .replace('/', '.'));
          if (isKeyWithGeneratedMethods(type)) {
            linkKeyMethods(type);
          }
        }
      }
    }
  }

  /** The compiler declares the methods that it generates for a record as final. */
  private static boolean isKeyWithGeneratedMethods(Class<?> type) throws NoSuchMethodException {
    return type.isRecord()
        && type.getSimpleName().endsWith("Key")
        && Modifier.isFinal(type.getMethod("hashCode").getModifiers());
  }

  /** The cache cannot hold a record's hashCode and equals, whose first call generates classes. */
  @SuppressWarnings("ReturnValueIgnored") // The calls themselves link the methods.
  private static void linkKeyMethods(Class<?> keyType) throws ReflectiveOperationException {
    Class<?>[] componentTypes =
        Arrays.stream(keyType.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    Object[] zeroValues =
        Arrays.stream(componentTypes)
            .map(type -> Array.get(Array.newInstance(type, 1), 0))
            .toArray();
    Constructor<?> constructor = keyType.getDeclaredConstructor(componentTypes);
    constructor.setAccessible(true);
    Object key = constructor.newInstance(zeroValues);
    key.hashCode();
    key.equals(constructor.newInstance(zeroValues));
  }
}
