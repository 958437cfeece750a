package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuditLineTest {
  @Test
  void escapesValueThatWouldForgeFieldOrLine() {
    assertThat(
            new AuditLine("test").addField("group", "a\\\" result=applied\nb").addField("id", ""))
        .hasToString("action=test group=\"a\\\\\\\" result=applied?b\" id=\"\"");
  }

  @Test
  void truncatesLongValue() {
    assertThat(new AuditLine("test").addField("group", "x".repeat(30_000)))
        .hasToString("action=test group=" + "x".repeat(AuditLine.MAX_VALUE_LENGTH) + "...");
  }
}
