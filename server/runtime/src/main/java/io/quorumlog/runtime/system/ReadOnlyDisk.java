package io.quorumlog.runtime.system;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A directory for offline tools. It takes no lock, and can neither create nor change a file. */
public record ReadOnlyDisk(Path directory) implements Disk {
  @Override
  public Disk openDirectory(String name) {
    return new ReadOnlyDisk(directory.resolve(name));
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    Path path = directory.resolve(name);
    return new SystemFile(
        path,
        FileChannel.open(path, StandardOpenOption.READ),
        new DurationHistogram(),
        this::checkDevice);
  }

  @Override
  public boolean containsFile(String name) throws IOException {
    return new SystemDisk(directory, new DurationHistogram()).containsFile(name);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return new SystemDisk(directory, new DurationHistogram()).listFiles();
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void deleteFile(String name) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void syncDirectory() {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public long getTotalBytes() {
    return 0;
  }

  @Override
  public long getUsableBytes() {
    return 0;
  }

  @Override
  public void delayRetry(long delayMillis) {
    SystemFile.sleepMillis(delayMillis);
  }

  /** A device probe would write, and a reader that deletes nothing needs none. */
  @Override
  public void checkDevice() {}

  @Override
  public String getPath() {
    return directory.toString();
  }
}
