package io.quorumlog.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.config.Setting;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NodeConfigFilesTest {
  static Stream<String> listSecretKeys() {
    return streamSettings().filter(Setting::isSecret).map(Setting::key).distinct();
  }

  @ParameterizedTest
  @MethodSource("listSecretKeys")
  void refusesSecretThatOtherUsersCanRead(String key, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("node.properties"), key + "=value\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    assertThatThrownBy(() -> NodeConfigFiles.readValues(file)).hasMessageContaining(key);
    assertThatThrownBy(() -> NodeConfigFiles.mergeValues(null, Map.of(key, "value")))
        .hasMessageContaining("--set " + key);
  }

  @Test
  void declaresEverySettingWithSecretNameAsSecret() {
    assertThat(streamSettings().map(Setting::key))
        .filteredOn(key -> key.matches(".*(password|secret|token|secret.*key)"))
        .isNotEmpty()
        .isSubsetOf(listSecretKeys().toList());
  }

  private static Stream<Setting<?>> streamSettings() {
    return Stream.of(NodeRole.values()).flatMap(role -> role.getSettings().stream());
  }
}
