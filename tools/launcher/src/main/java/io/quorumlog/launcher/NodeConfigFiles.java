package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.config.TlsSettings;
import io.quorumlog.runtime.system.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the configuration of a node, and keeps its secrets away from other users. */
public final class NodeConfigFiles {
  private static final List<Setting<String>> FILE_SETTINGS =
      List.of(
          NodeSettings.SECRET_FILE, TlsSettings.KEYSTORE_LOCATION, TlsSettings.TRUSTSTORE_LOCATION);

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
    SortedMap<String, String> values = PropertiesFiles.readValues(file);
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

  private static boolean isSecretKey(String key) {
    // Most keys are ruled out here, so a restart does not load the other role's classes.
    if (!key.contains("ssl.") && !key.contains("sasl.")) {
      return false;
    }
    String baseKey = Settings.removeListenerPrefix(key);
    for (NodeRole role : NodeRole.values()) {
      for (Setting<?> setting : role.getSettings()) {
        if (setting.isSecret() && setting.key().equals(baseKey)) {
          return true;
        }
      }
    }
    return false;
  }

  private static SortedMap<String, String> resolvePaths(
      SortedMap<String, String> values, Path directory) {
    for (Map.Entry<String, String> entry : values.entrySet()) {
      for (Setting<String> setting : FILE_SETTINGS) {
        if (setting.key().equals(Settings.removeListenerPrefix(entry.getKey()))
            && !entry.getValue().isBlank()) {
          entry.setValue(directory.resolve(entry.getValue().strip()).toString());
        }
      }
    }
    return values;
  }
}
