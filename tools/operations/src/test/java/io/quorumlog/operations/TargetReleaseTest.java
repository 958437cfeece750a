package io.quorumlog.operations;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TargetReleaseTest {
  private static final TargetRelease TARGET = new TargetRelease("0.9.0", new FeatureRange(8, 9), 7);

  @Test
  void acceptsPredecessorAtItsHighestLevel() {
    assertThatCode(() -> TARGET.checkCompatibility(createInventory(8, "0.8.0", 7, 8), false))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesLevelThatHasNotBeenRaised() {
    assertThatThrownBy(() -> TARGET.checkCompatibility(createInventory(7, "0.8.0", 7, 8), false))
        .hasMessageContainingAll(
            "feature level 7", "supports levels 8 to 9", "raise-feature-level");
  }

  @Test
  void refusesNodeWhoseFirstMessagesItCannotRead() {
    assertThatThrownBy(() -> TARGET.checkCompatibility(createInventory(8, "0.7.0", 6, 8), false))
        .hasMessageContaining("nodes [1] cannot exchange messages");
  }

  @Test
  void refusesRollbackBesideNodeThatCannotReadItsFirstMessages() {
    var target = new TargetRelease("0.7.0", new FeatureRange(6, 8), 5);

    assertThatThrownBy(() -> target.checkCompatibility(createInventory(8, "0.9.0", 8, 9), true))
        .hasMessageContaining("nodes [1] cannot exchange messages");
  }

  @Test
  void replacesLaterReleaseOnlyInRollback() {
    ProcessInventory inventory = createInventory(9, "0.10.0", 9, 10);

    assertThatThrownBy(() -> TARGET.checkCompatibility(inventory, false))
        .hasMessageContaining("--rollback");
    assertThatCode(() -> TARGET.checkCompatibility(inventory, true)).doesNotThrowAnyException();
  }

  @Test
  void refusesRollbackAfterLevelWasRaised() {
    assertThatThrownBy(() -> TARGET.checkCompatibility(createInventory(10, "0.10.0", 9, 10), true))
        .hasMessageContaining("cannot be lowered");
  }

  private static ProcessInventory createInventory(
      int level, String release, int minLevel, int maxLevel) {
    var process =
        new ProcessDescription(release, new FeatureRange(minLevel, maxLevel), minLevel - 1, 1);
    var inventory =
        new ProcessInventory(
            level,
            new TreeMap<>(Map.of(1, new ProcessInventory.Node(1, false, "data-1", true, process))));
    return ProcessInventory.parseEntries(inventory.formatEntries());
  }
}
