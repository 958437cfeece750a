package io.quorumlog.dump;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.storage.MarkerBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchPrinterTest {
  @Test
  void printsKeysValuesAndHeaders() throws IOException {
    String longText = "😀é".repeat(5000);
    Header[] headers = {
      new RecordHeader("a", null), new RecordHeader("b", new byte[] {-1, 0, 1}),
    };
    var output = new ByteArrayOutputStream();

    printRecords(
        output,
        new SimpleRecord(5, null, longText.getBytes(UTF_8), headers),
        new SimpleRecord(6, "k".getBytes(UTF_8), null));

    assertThat(output.toString(UTF_8))
        .isEqualTo(
            """
            Record offset=0 timestamp=5 key=null value="%s" \
            headers=[{"key":"a","value":null},{"key":"b","valueBase64":"/wAB"}]
            Record offset=1 timestamp=6 key="k" value=null headers=[]
            """,
            longText);
  }

  @Test
  void printsNoMarkerAsRecordAndTheOutcomeOfTransactionalRecords() throws IOException {
    var output = new ByteArrayOutputStream();
    var printer = new RowPrinter(output, System.err, /* isJson= */ false);
    var batches = new BatchPrinter(printer, /* printsBatches= */ false, _ -> true, _ -> "aborted");

    batches.printBatch(
        Unpooled.wrappedBuffer(
            MemoryRecords.withTransactionalRecords(
                    Compression.NONE, 7, (short) 1, 0, new SimpleRecord(5, "v".getBytes(UTF_8)))
                .buffer()));
    batches.printBatch(MarkerBatch.encodeMarker(new TransactionMarker(7, (short) 2, 3, false), 6));
    printer.flush();

    assertThat(output.toString(UTF_8))
        .isEqualTo(
            """
            Record offset=0 timestamp=5 key=null value="v" headers=[] producerId=7 transaction="aborted"
            Marker offset=0 timestamp=6 producerId=7 producerEpoch=2 transactionNumber=3 isCommit=false
            """);
  }

  @Test
  void printsLargeRecordsInSmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-cp",
                System.getProperty("java.class.path"),
                LargeRecordProgram.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  private static void printRecords(OutputStream output, SimpleRecord... records)
      throws IOException {
    var printer = new RowPrinter(output, System.err, /* isJson= */ false);
    new BatchPrinter(printer, /* printsBatches= */ false, _ -> true)
        .printBatch(
            Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.gzip().build(), records).buffer()));
    printer.flush();
    assertThat(printer.hasReportedDamage()).isFalse();
  }

  static final class LargeRecordProgram {
    public static void main(String[] arguments) throws IOException {
      Header[] headers =
          Collections.nCopies(1_000_000, new RecordHeader("", null)).toArray(Header[]::new);
      printRecords(
          OutputStream.nullOutputStream(),
          new SimpleRecord(0, new byte[0], new byte[8 << 20], headers));
    }

    private LargeRecordProgram() {}
  }
}
