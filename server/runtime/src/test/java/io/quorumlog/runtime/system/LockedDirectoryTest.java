package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockedDirectoryTest {
  private static final int NODE_USER_ID = 43_210;

  @TempDir Path directory;

  @Test
  void keepsPermissionsOfGroupVolume() throws IOException {
    var permissions = PosixFilePermissions.fromString("rwxrwx---");
    Files.setPosixFilePermissions(directory, permissions);

    writeMetadataFile();

    assertThat(Files.getPosixFilePermissions(directory)).isEqualTo(permissions);
  }

  @Test
  void givesFilesOfRootToOwnerOfEmptyDirectory() throws IOException {
    assumeTrue(getUserId("") == 0, "only root can change the owner of a file");
    Files.setAttribute(directory, "unix:uid", NODE_USER_ID);

    writeMetadataFile();

    for (String name : List.of(".lock", "metadata", "metadata/quorum-state")) {
      assertThat(getUserId(name)).as(name).isEqualTo(NODE_USER_ID);
    }
  }

  @Test
  void givesFilesOfRootToOwnerOfIdentityOnVolumeOfRoot() throws IOException {
    assumeTrue(getUserId("") == 0, "only root can change the owner of a file");
    Files.setAttribute(Files.createFile(directory.resolve("identity")), "unix:uid", NODE_USER_ID);
    Files.createDirectory(directory.resolve("lost+found"));

    writeMetadataFile();

    assertThat(getUserId("metadata/quorum-state")).isEqualTo(NODE_USER_ID);
    assertThat(getUserId("")).isZero();
    assertThat(getUserId("lost+found")).isZero();
  }

  private void writeMetadataFile() throws IOException {
    try (LockedDirectory locked = LockedDirectory.lockDirectory(directory)) {
      locked.disk().openDirectory("metadata").openFile("quorum-state").close();
    }
  }

  private int getUserId(String name) throws IOException {
    return (int) Files.getAttribute(directory.resolve(name), "unix:uid");
  }
}
