package io.quorumlog.node.config;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.config.TlsSettings;
import io.quorumlog.node.NodeRole;
import io.quorumlog.runtime.system.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the configuration of a node, and keeps its secrets away from other users. */
public final class NodeConfigFiles {
  private static final List<Setting<String>> FILE_SETTINGS =
      List.of(
          NodeSettings.SECRET_FILE,
          NodeSettings.HTTP_PASSWORD_FILE,
          TlsSettings.KEYSTORE_LOCATION,
          TlsSettings.TRUSTSTORE_LOCATION);

  private NodeConfigFiles() {}

  /**
   * Returns the values of {@code --config}, if it is given, and over them those of {@code --set}.
   */
  public static SortedMap<String, String> mergeValues(
      @Nullable Path file, Map<String, String> overrides) {
    SortedMap<String, String> values = file == null ? new TreeMap<>() : readValues(file);
    values.putAll(checkOverrides(overrides));
    return values;
  }

  /**
   * Returns the values in {@code file}, with the paths of secrets and certificates resolved against
   * its directory.
   *
   * @throws StartupException if it holds a secret and other users can read it
   */
  public static SortedMap<String, String> readValues(Path file) {
    SortedMap<String, String> values = PropertiesReader.readValues(file);
    try {
      for (Map.Entry<String, String> entry : values.entrySet()) {
        // Otherwise the following lines of a private key would be reported as unknown keys.
        if (entry.getValue().contains("-----BEGIN") && !entry.getValue().contains("-----END")) {
          throw new StartupException(
              "the PEM text of %s in %s is incomplete: end each of its lines but the last with a backslash"
                  .formatted(entry.getKey(), file));
        }
        if (isSecretKey(entry.getKey()) && !entry.getValue().isBlank()) {
          SecretFiles.checkPrivate(
              file, "with %s in it, the configuration file".formatted(entry.getKey()));
        }
      }
    } catch (IOException e) {
      throw new StartupException("cannot read the permissions of %s: %s".formatted(file, e), e);
    }
    return resolvePaths(values, file.toAbsolutePath().resolveSibling(""));
  }

  /**
   * Returns the values of {@code --set} options, with paths resolved against the working directory.
   *
   * @throws StartupException if one is a secret, since every user can list command lines
   */
  private static SortedMap<String, String> checkOverrides(Map<String, String> overrides) {
    for (String key : overrides.keySet()) {
      if (isSecretKey(key)) {
        throw new StartupException(
            "--set %s would show a secret to every user of this machine: put it in the file of --config"
                .formatted(key));
      }
    }
    return resolvePaths(new TreeMap<>(overrides), Path.of("").toAbsolutePath());
  }

  /** Returns the files with the secrets and certificates that {@code settings} name. */
  public static Stream<Path> streamNamedFiles(Settings settings) {
    return settings.values().entrySet().stream()
        .filter(NodeConfigFiles::namesFile)
        .map(entry -> Path.of(entry.getValue()));
  }

  private static boolean namesFile(Map.Entry<String, String> entry) {
    String baseKey = Settings.removeListenerPrefix(entry.getKey());
    return !entry.getValue().isBlank()
        && FILE_SETTINGS.stream().anyMatch(setting -> setting.key().equals(baseKey));
  }

  private static boolean isSecretKey(String key) {
    return Stream.of(NodeRole.values())
        .map(role -> role.findSetting(key))
        .anyMatch(setting -> setting != null && setting.isSecret());
  }

  private static SortedMap<String, String> resolvePaths(
      SortedMap<String, String> values, Path directory) {
    for (Map.Entry<String, String> entry : values.entrySet()) {
      // The report refuses a quoted value, and must see it unchanged.
      if (namesFile(entry) && !entry.getValue().matches("(?s)\\s*[\"'].*|.*\\x00.*")) {
        entry.setValue(directory.resolve(entry.getValue().strip()).toString());
      }
    }
    return values;
  }
}
