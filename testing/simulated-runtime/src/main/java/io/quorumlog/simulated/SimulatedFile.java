package io.quorumlog.simulated;

import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk.Operation;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.function.BooleanSupplier;

/** A process's handle on a file. */
final class SimulatedFile implements DiskFile {
  private final SimulatedDisk disk;
  private final FileContents contents;
  private final BooleanSupplier ownerAlive;
  private boolean closed;

  SimulatedFile(SimulatedDisk disk, FileContents contents, BooleanSupplier ownerAlive) {
    this.disk = disk;
    this.contents = contents;
    this.ownerAlive = ownerAlive;
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    requireOpen();
    disk.beginRead(contents, ownerAlive);
    if (target.hasRemaining() && position + target.remaining() > contents.getSizeBytes()) {
      throw new EOFException(
          "cannot read %d bytes at position %d of a file of %d bytes"
              .formatted(target.remaining(), position, contents.getSizeBytes()));
    }
    if (contents.hasBadSector(position, target.remaining())) {
      throw new IOException("Input/output error (injected into a sector)");
    }
    disk.countTransfer(target.remaining(), 0);
    contents.read(position, target);
  }

  @Override
  public void delayRetry(long delayMillis) {
    disk.addBusyMillis(delayMillis);
  }

  @Override
  public void checkDevice() throws DeviceFailureException {
    try {
      disk.beginRead(contents, ownerAlive);
    } catch (IOException e) {
      throw new DeviceFailureException("the device probe has failed: " + e.getMessage(), e);
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    requireOpen();
    disk.beginOperation(Operation.WRITE, ownerAlive);
    disk.requireWriteSpace(
        contents.getSizeBytes(), position + source.remaining(), source.remaining());
    disk.countTransfer(0, source.remaining());
    contents.write(position, source);
  }

  @Override
  public void sync() throws IOException {
    requireOpen();
    try {
      disk.beginOperation(Operation.SYNC, ownerAlive);
    } catch (IOException e) {
      contents.writeBackPartly(disk.chooseSurvival(), disk.getRandom());
      throw e;
    }
    contents.sync();
  }

  /** Like {@code FileChannel.truncate}, never extends the file. */
  @Override
  public void truncate(long sizeBytes) throws IOException {
    requireOpen();
    disk.beginOperation(Operation.WRITE, ownerAlive);
    contents.setSize(Math.min(sizeBytes, contents.getSizeBytes()));
  }

  @Override
  public long getSizeBytes() throws IOException {
    requireOpen();
    return contents.getSizeBytes();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void requireOpen() throws ClosedChannelException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }
}
