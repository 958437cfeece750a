package io.quorumlog.node;

import io.quorumlog.common.Timing;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.node.logging.LogbackLevels;
import io.quorumlog.node.s3.S3Credentials;
import io.quorumlog.node.s3.S3Settings;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies changes to the certificates, the secrets and the log levels while the node runs. It
 * polls, because Kubernetes and certificate tools replace a symbolic link above the file, which
 * raises no event for the file.
 */
final class FileReloader {
  private static final Logger LOG = LoggerFactory.getLogger(FileReloader.class);

  private final Settings initialSettings;
  private final Supplier<Settings> settingsReader;
  private final @Nullable Path configFile;

  /** The last valid contents of the configuration file. */
  private Settings settings;

  private List<String> versions;

  /** What has been loaded from {@link #versions}. */
  private final Set<String> reloadedSubjects = new HashSet<>();

  /** What is retried at each poll, because chown or the end of a read error changes no version. */
  private final Set<String> failedSubjects = new HashSet<>();

  /** Must precede the node's start, so that a change during a long recovery is not missed. */
  FileReloader(Settings settings, Supplier<Settings> settingsReader, @Nullable Path configFile) {
    this.initialSettings = settings;
    this.settings = settings;
    this.settingsReader = settingsReader;
    this.configFile = configFile;
    versions = readFileVersions();
  }

  /** Runs until the process ends. */
  void watchFiles(RunningNode node) throws InterruptedException {
    while (true) {
      TimeUnit.NANOSECONDS.sleep(Timing.POLL_INTERVAL_NANOS);
      List<String> latestVersions = readFileVersions();
      if (!latestVersions.equals(versions)) {
        versions = latestVersions;
        reloadedSubjects.clear();
        failedSubjects.clear();
        reloadFiles(node);
      } else if (!failedSubjects.isEmpty()) {
        reloadFiles(node);
      }
    }
  }

  /** A mistake in the configuration file must not keep a renewed certificate from being used. */
  private void reloadFiles(RunningNode node) {
    SystemRuntime runtime = node.runtime();
    Settings previous = settings;
    runReload(runtime, "the configuration file", this::reloadConfigFile);
    if (!settings.equals(previous)) {
      reloadedSubjects.clear();
      node.node().handleConfigReload(settings);
    }
    S3Credentials storeCredentials = node.storeCredentials();
    if (storeCredentials != null) {
      runReload(
          runtime, "the keys of the object store", () -> storeCredentials.reloadKeys(settings));
    }
    reloadNetworkSecurity(node);
  }

  /** An invalid file of one listener must not delay a revocation on another, or of a secret. */
  private void reloadNetworkSecurity(RunningNode node) {
    SystemRuntime runtime = node.runtime();
    NetworkSecurity security = runtime.getSecurity();
    Map<String, Runnable> reloadsBySubject = new TreeMap<>();
    reloadsBySubject.put("the secrets", () -> security.reloadSecrets(settings));
    for (String listenerName : security.listTlsListenerNames()) {
      reloadsBySubject.put(
          "the certificates of listener " + listenerName,
          () -> {
            security.reloadListener(settings, listenerName);
            node.node().handleTlsReload(settings, listenerName);
          });
    }
    if (reloadedSubjects.containsAll(reloadsBySubject.keySet())) {
      return;
    }
    reloadsBySubject.forEach((subject, reload) -> runReload(runtime, subject, reload));
    if (reloadedSubjects.containsAll(reloadsBySubject.keySet())) {
      runtime.countEvent("config.reloaded");
      LOG.info("Reloaded the cluster secret and the certificates");
    }
  }

  private void runReload(SystemRuntime runtime, String subject, Runnable reload) {
    if (reloadedSubjects.contains(subject)) {
      return;
    }
    try {
      reload.run();
      reloadedSubjects.add(subject);
      failedSubjects.remove(subject);
    } catch (RuntimeException e) {
      if (!failedSubjects.add(subject)) {
        return;
      }
      runtime.countEvent("config.reload_failed");
      LOG.warn(
          "Cannot reload {}, so the previous version stays in use: {}", subject, e.getMessage());
    }
  }

  private void reloadConfigFile() {
    Settings previous = settings;
    settings = settingsReader.get();
    if (settings.equals(previous)) {
      return;
    }
    LogbackLevels.replaceLevels(
        previous.get(LogbackLevels.LEVELS), settings.get(LogbackLevels.LEVELS));
    List<String> pendingKeys =
        Stream.concat(
                initialSettings.values().keySet().stream(), settings.values().keySet().stream())
            .distinct()
            .filter(key -> !isReloadable(key))
            .filter(
                key ->
                    !Objects.equals(initialSettings.values().get(key), settings.values().get(key)))
            .toList();
    if (!pendingKeys.isEmpty()) {
      LOG.info("The changes to {} take effect at the next start", pendingKeys);
    }
  }

  private static boolean isReloadable(String key) {
    String baseKey = Settings.removeListenerPrefix(key);
    return key.equals(LogbackLevels.LEVELS.key())
        || Stream.concat(NodeSettings.RELOADABLE_SETTINGS.stream(), S3Settings.CREDENTIALS.stream())
            .anyMatch(setting -> setting.key().equals(baseKey));
  }

  private List<String> readFileVersions() {
    List<String> versions = new ArrayList<>();
    for (Path file :
        Stream.concat(Stream.ofNullable(configFile), NodeConfigFiles.streamNamedFiles(settings))
            .toList()) {
      try {
        var attributes = Files.readAttributes(file, PosixFileAttributes.class);
        versions.add(
            "%s %s %d %s"
                .formatted(
                    attributes.fileKey(),
                    attributes.lastModifiedTime(),
                    attributes.size(),
                    PosixFilePermissions.toString(attributes.permissions())));
      } catch (IOException e) {
        versions.add(e.toString());
      }
    }
    return versions;
  }
}
