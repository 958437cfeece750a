package io.quorumlog.simulated;

import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A process's handle on a directory. Using it after the process has ended throws {@link
 * ProcessKilledError}.
 */
record SimulatedDirectory(
    SimulatedDisk disk, DirectoryContents contents, String path, BooleanSupplier ownerAlive)
    implements Disk {
  @Override
  public Disk openDirectory(String name) throws IOException {
    disk.beginOperation(Operation.READ, ownerAlive);
    return new SimulatedDirectory(
        disk, contents.openSubdirectory(name), path + "/" + name, ownerAlive);
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    FileContents file = lookUpFile(name);
    disk.beginOperation(file == null ? Operation.WRITE : Operation.READ, ownerAlive);
    if (file == null) {
      file = new FileContents();
      contents.changeEntries(null, name, file);
    }
    return new SimulatedFile(disk, file, ownerAlive);
  }

  @Override
  public boolean containsFile(String name) throws IOException {
    disk.beginOperation(Operation.READ, ownerAlive);
    return lookUpFile(name) != null;
  }

  @Override
  public String getFileIdentity(String name) {
    return disk.getCopyName();
  }

  @Override
  public List<String> listVolumeIds() {
    return disk.getVolumeIds();
  }

  @Override
  public List<String> listFiles() throws IOException {
    disk.beginOperation(Operation.READ, ownerAlive);
    return contents.listFiles();
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    disk.beginOperation(Operation.WRITE, ownerAlive);
    FileContents file = lookUpFile(sourceName);
    if (file == null) {
      throw new NoSuchFileException(path + "/" + sourceName);
    }
    if (lookUpFile(targetName) == null) {
      // A new name may need another block of the directory.
      disk.requireSpace(1);
    }
    contents.changeEntries(sourceName, targetName, file);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.beginOperation(Operation.WRITE, ownerAlive);
    FileContents file = lookUpFile(name);
    if (file != null) {
      contents.changeEntries(name, null, file);
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.beginDirectorySync(ownerAlive);
    contents.sync();
  }

  @Override
  public long getTotalBytes() {
    return disk.getCapacityBytes();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return disk.measureUsableBytes();
  }

  @Override
  public void delayRetry(long delayMillis) {
    disk.addBusyMillis(delayMillis);
  }

  @Override
  public void checkDevice() throws DeviceFailureException {
    new SimulatedFile(disk, new FileContents(), ownerAlive).checkDevice();
  }

  @Override
  public String getPath() {
    return path;
  }

  private @Nullable FileContents lookUpFile(String name) throws FileSystemException {
    FileContents file = contents.findFile(name);
    if (file != null && file.lookupError != null) {
      throw new FileSystemException(path + "/" + name, null, file.lookupError);
    }
    return file;
  }
}
