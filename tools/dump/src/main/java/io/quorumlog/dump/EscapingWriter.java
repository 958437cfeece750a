package io.quorumlog.dump;

import java.io.IOException;
import java.io.Writer;

/** JSON escapes only the controls below U+0020, and neither C1 controls nor bidirectional ones. */
final class EscapingWriter extends Writer {
  private final Writer output;

  /** The first half of a code point whose second half has not been written, or 0. */
  private char highSurrogate;

  EscapingWriter(Writer output) {
    this.output = output;
  }

  @Override
  public void write(char[] units, int startIndex, int length) throws IOException {
    for (int index = startIndex; index < startIndex + length; index++) {
      char unit = units[index];
      if (Character.isHighSurrogate(unit)) {
        highSurrogate = unit;
      } else if (highSurrogate != 0 && Character.isLowSurrogate(unit)) {
        writeUnit(highSurrogate, Character.toCodePoint(highSurrogate, unit));
        writeUnit(unit, Character.toCodePoint(highSurrogate, unit));
        highSurrogate = 0;
      } else {
        highSurrogate = 0;
        writeUnit(unit, unit);
      }
    }
  }

  /** The underlying writer is flushed by its owner, so that a row costs no system call. */
  @Override
  public void flush() {}

  @Override
  public void close() {}

  private void writeUnit(char unit, int codePoint) throws IOException {
    switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          output.write("\\u%04x".formatted((int) unit));
      default -> output.write(unit);
    }
  }
}
