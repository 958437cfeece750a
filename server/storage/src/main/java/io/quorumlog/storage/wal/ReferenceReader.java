package io.quorumlog.storage.wal;

import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.file.UncachedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Reads the batches that the WAL refers to. A batch may be read in consecutive pieces, the last of
 * which verifies it. It belongs to one worker.
 */
final class ReferenceReader {
  private final UncachedReader reader;
  private final CRC32C checksum = new CRC32C();

  /** The end of the pieces in {@link #checksum}. */
  private long checkedPosition = -1;

  ReferenceReader(OpenFiles files) {
    this.reader = new UncachedReader(files);
  }

  /** Fills {@code piece} from the WAL position {@code position}. */
  void readPiece(WalFrame reference, long position, ByteBuffer piece) throws IOException {
    // A repeated read must reach the device, which may have recovered.
    reader.clear();
    reader.readRange(
        FileNames.getSegmentFileName(reference.generation()),
        reference.fileOffset() + position - reference.position(),
        piece.duplicate(),
        0);
    checkPiece(reference, position, piece);
  }

  /** Includes a piece in the verification, wherever it has come from. */
  void checkPiece(WalFrame reference, long position, ByteBuffer piece) throws IOException {
    if (position == reference.position()) {
      checksum.reset();
    } else if (position != checkedPosition) {
      throw createDamageException("an unreadable earlier piece", reference);
    }
    checkedPosition = position + piece.remaining();
    checksum.update(piece);
    if (checkedPosition >= reference.getEndPosition()
        && (int) checksum.getValue() != reference.checksum()) {
      throw createDamageException("a checksum mismatch", reference);
    }
  }

  private static DamagedDataException createDamageException(String problem, WalFrame reference) {
    return new DamagedDataException(
        "the batch in %s at fileOffset=%d has %s"
            .formatted(
                FileNames.getSegmentFileName(reference.generation()),
                reference.fileOffset(),
                problem));
  }
}
