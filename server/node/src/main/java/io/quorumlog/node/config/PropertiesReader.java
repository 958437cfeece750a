package io.quorumlog.node.config;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads files in the syntax of {@link Properties} and in UTF-8. */
public final class PropertiesReader {
  private PropertiesReader() {}

  /** Returns the file's values as a mutable map. */
  public static SortedMap<String, String> readValues(Path file) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new StartupException(
          "cannot read configuration file %s as UTF-8 properties: %s".formatted(file, e), e);
    }
    SortedMap<String, String> values = new TreeMap<>();
    properties.stringPropertyNames().forEach(key -> values.put(key, properties.getProperty(key)));
    return values;
  }
}
