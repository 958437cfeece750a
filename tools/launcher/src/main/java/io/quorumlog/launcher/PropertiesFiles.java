package io.quorumlog.launcher;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/** Writes configuration files, in the syntax of {@link Properties} and in UTF-8. */
public final class PropertiesFiles {
  private PropertiesFiles() {}

  /** Replaces {@code file} atomically and durably. It can hold passwords, so its mode is 0600. */
  public static void writeValues(Path file, Map<String, String> values) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    StringWriter contents = new StringWriter();
    properties.store(contents, null);
    DurableFiles.replacePrivateFile(DurableFiles.resolveLink(file), contents.toString());
  }
}
