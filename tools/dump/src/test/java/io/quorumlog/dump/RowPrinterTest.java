package io.quorumlog.dump;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.metadata.SecurityChange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowPrinterTest {
  @Test
  void escapesWhatCouldForgeLineOrControlTerminal() throws IOException {
    String text = "größe 😀\" offset=7\nRecord \033[2J\u009b" + Character.toString(0x202e);
    Row row = Row.ofType("Record").addBytes("value", UTF_8.encode(text));

    assertThat(formatRow(row, false))
        .isEqualTo("Record value=\"größe 😀\\\" offset=7\\nRecord \\u001B[2J\\u009b\\u202e\"\n");
    assertThat(formatRow(row, true)).hasLineCount(1).doesNotContain("\u009b");
    assertThat(new ObjectMapper().readTree(formatRow(row, true)).get("value").asText())
        .isEqualTo(text);
  }

  @Test
  void distinguishesNullEmptyAndBinaryBytes() throws IOException {
    Row row =
        Row.ofType("Record")
            .addBytes("absent", null)
            .addBytes("empty", ByteBuffer.allocate(0))
            .addBytes("binary", ByteBuffer.wrap(new byte[] {-1, 0, 1}));

    assertThat(formatRow(row, false))
        .isEqualTo("Record absent=null empty=\"\" binaryBase64=\"/wAB\"\n");
  }

  @Test
  void redactsSaltAndKeysOfCredential() throws IOException {
    byte[] secret = "secret".getBytes(UTF_8);
    var credential =
        new ScramCredential("ann", ScramMechanism.SHA_256, 4096, secret, secret, secret);
    var record =
        new MetadataRecord.ChangeSecurity(List.of(new SecurityChange.SetCredential(credential)));

    assertThat(formatRow(Row.ofVariant(record), false))
        .isEqualTo(
            """
            ChangeSecurity changes=[{"type":"SetCredential","credential":{"userName":"ann",\
            "mechanism":"SHA_256","iterationCount":4096,\
            "salt":"<redacted>","storedKey":"<redacted>","serverKey":"<redacted>"}}]
            """);
  }

  private static String formatRow(Row row, boolean isJson) throws IOException {
    var output = new ByteArrayOutputStream();
    var printer = new RowPrinter(output, System.err, isJson);
    printer.printRow(row);
    printer.flush();
    return output.toString(UTF_8);
  }
}
