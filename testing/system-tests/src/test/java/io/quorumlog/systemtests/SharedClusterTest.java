package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** The base of test classes whose tests share one healthy cluster. */
public abstract class SharedClusterTest {
  protected static TemporaryCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TemporaryCluster.start(1, 3, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    try {
      assertThat(cluster.getDirectory().readManifest().nodes())
          .allMatch(cluster.getProcesses()::isRunning);
    } finally {
      cluster.close();
    }
  }
}
