package io.quorumlog.launcher;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --set} option of the commands that start a cluster for a test or a benchmark. */
public final class SettingOverrides {
  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a configuration key on every started node that has it.")
  private Map<String, String> values = new LinkedHashMap<>();

  public Map<String, String> getValues() {
    return applyTo(Map.of());
  }

  /** Returns {@code defaults} with the option's values in place of theirs. */
  public Map<String, String> applyTo(Map<String, String> defaults) {
    Map<String, String> settings = new LinkedHashMap<>(defaults);
    settings.putAll(values);
    return settings;
  }
}
