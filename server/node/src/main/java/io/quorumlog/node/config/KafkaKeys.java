package io.quorumlog.node.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The keys of Kafka's {@code server.properties} that Quorumlog does not have. */
final class KafkaKeys {
  /** One line of the table: the first whose pattern matches {@code key=value} applies. */
  private record Rule(KeyFinding.Outcome outcome, String pattern, String remark) {}

  private static final List<Rule> RULES = readRules();

  private KafkaKeys() {}

  /** Returns null if {@code key} is not one of Kafka's. */
  static @Nullable KeyFinding classifyKey(String key, String value) {
    for (Rule rule : RULES) {
      if ((rule.pattern.contains("=") ? key + "=" + value.strip() : key).matches(rule.pattern)) {
        return new KeyFinding(rule.outcome, key, rule.remark);
      }
    }
    return null;
  }

  private static List<Rule> readRules() {
    try (InputStream input =
        Objects.requireNonNull(KafkaKeys.class.getResourceAsStream("kafka-keys.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> line.split(" +", 3))
          .map(
              columns ->
                  new Rule(
                      KeyFinding.Outcome.valueOf(columns[0].toUpperCase(Locale.ROOT)),
                      columns[1].replaceAll("\\.(?![*+])", "\\\\."),
                      columns[2]))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
