package io.quorumlog.dump;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * Prints each row as one line of UTF-8. Strings are quoted and escaped as in JSON in both formats,
 * so that no text from a client can forge a line or a field, or control a terminal.
 */
final class RowPrinter {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Writer output;
  private final Writer escapedOutput;
  private final PrintStream errorOutput;
  private final boolean isJson;
  private boolean hasReportedDamage;

  RowPrinter(OutputStream output, PrintStream errorOutput, boolean isJson) {
    this.output = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    escapedOutput = new EscapingWriter(this.output);
    this.errorOutput = errorOutput;
    this.isJson = isJson;
  }

  /** Prints a row that {@link Row#ofType} created. */
  void printRow(Row row) {
    try {
      if (isJson) {
        MAPPER.writeValue(escapedOutput, row.getFields());
      } else {
        for (Map.Entry<String, JsonNode> field : row.getFields().properties()) {
          printField(field);
        }
      }
      output.append('\n');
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

  /** The type is a row's first field. */
  private void printField(Map.Entry<String, JsonNode> field) throws IOException {
    if (field.getKey().equals("type")) {
      escapedOutput.write(field.getValue().asText());
    } else {
      escapedOutput.write(" " + field.getKey() + "=");
      MAPPER.writeValue(escapedOutput, field.getValue());
    }
  }

  private static String escapeInvisibleCharacters(String text) {
    var escaped = new StringWriter();
    try (var writer = new EscapingWriter(escaped)) {
      writer.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return escaped.toString();
  }
}
