package io.quorumlog.dump;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Prints each row as one line of UTF-8. Strings are quoted and escaped as in JSON in both formats,
 * so that no text from a client can forge a line or a field, or control a terminal.
 */
final class RowPrinter {
  private final Writer output;
  private final PrintStream errorOutput;
  private final boolean isJson;
  private boolean hasReportedDamage;

  RowPrinter(OutputStream output, PrintStream errorOutput, boolean isJson) {
    this.output = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    this.errorOutput = errorOutput;
    this.isJson = isJson;
  }

  /** Prints a row that {@link Row#ofType} created. */
  void printRow(Row row) {
    String line =
        isJson
            ? row.getFields().toString()
            : row.getFields().properties().stream()
                .map(RowPrinter::formatField)
                .collect(Collectors.joining(" "));
    try {
      output.append(escapeInvisibleCharacters(line)).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Marks the damage's position among the rows, and repeats it where a filter cannot hide it. */
  void reportDamage(String description) {
    hasReportedDamage = true;
    printRow(Row.ofType("Damage").addField("description", description));
    errorOutput.println("quorumlog: damage: " + escapeInvisibleCharacters(description));
  }

  boolean hasReportedDamage() {
    return hasReportedDamage;
  }

  void flush() throws IOException {
    output.flush();
  }

  private static String formatField(Map.Entry<String, JsonNode> field) {
    return field.getKey().equals("type")
        ? field.getValue().asText()
        : field.getKey() + "=" + field.getValue();
  }

  /**
   * JSON escapes only the controls below U+0020, and neither C1 controls nor bidirectional ones.
   */
  private static String escapeInvisibleCharacters(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            codePoint -> {
              switch (Character.getType(codePoint)) {
                case Character.CONTROL,
                    Character.FORMAT,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> {
                  for (char unit : Character.toChars(codePoint)) {
                    escaped.append("\\u%04x".formatted((int) unit));
                  }
                }
                default -> escaped.appendCodePoint(codePoint);
              }
            });
    return escaped.toString();
  }
}
