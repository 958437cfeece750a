package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(30)
class ProcessThreadsTest {
  @Test
  void findsRunnableThreadUntilProcessIsStopped() throws Exception {
    Process process = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    try {
      waitForRunnableState(process, true);

      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().waitFor())
          .isZero();

      waitForRunnableState(process, false);
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(ProcessThreads.hasRunnableThread(process.pid())).isFalse();
  }

  @Test
  void ignoresThreadThatWritesCoreFile() {
    String statFormat = "4321 (a) R b) R 1 4321 4321 0 -1 %d 120 0 0";

    assertThat(ProcessThreads.showsRunnableThread(statFormat.formatted(0x400040))).isTrue();
    assertThat(ProcessThreads.showsRunnableThread(statFormat.formatted(0x400640))).isFalse();
  }

  private static void waitForRunnableState(Process process, boolean isRunnable)
      throws InterruptedException {
    while (ProcessThreads.hasRunnableThread(process.pid()) != isRunnable) {
      Thread.sleep(10);
    }
  }
}
