package io.quorumlog.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.ProcessKilledError;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulated.UnsyncedSurvival;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class QuorumStateFileTest {
  private static final QuorumState OLD_STATE =
      new QuorumState(new UUID(1, 2), 3, LogPosition.EMPTY, true, true);
  private static final QuorumState NEW_STATE =
      OLD_STATE.withEpoch(500).withWitnessedPosition(new LogPosition(500, 100_000));

  @ParameterizedTest
  @CsvSource({"0, 0, true", "64, 8192, false", "2147483647, 9223372036854775807, true"})
  void encodesConstantSizeThatCodecReads(int epoch, long endOffset, boolean isWitness) {
    var state =
        new QuorumState(
            new UUID(1, 2), epoch, new LogPosition(epoch / 2, endOffset), !isWitness, isWitness);

    ByteBuf contents = QuorumStateFile.encodeContents(state);

    assertThat(contents.readableBytes()).isEqualTo(57);
    ByteBuf body = contents.slice(Integer.BYTES, contents.readableBytes() - 2 * Integer.BYTES);
    assertThat(QuorumState.FILE.codec().decodeFully(body, StoredLevels.IMPLICIT_LEVEL))
        .isEqualTo(state);
  }

  @ParameterizedTest
  @EnumSource
  void keepsEitherStateIfPowerFailsWhileUnpaddedFileGrows(UnsyncedSurvival survival)
      throws IOException {
    boolean isWritten = false;
    for (int operationCount = 1; !isWritten; operationCount++) {
      SimulatedMachine machine = createFullDiskWithUnpaddedFile();
      machine.getDisk().interruptOperation(operationCount, () -> machine.losePower(survival));

      try {
        QuorumStateFile.writeState(
            machine.startProcess().getDisk(), NEW_STATE, /* allowsOverwrite= */ true);
        isWritten = true;
        machine.getDisk().cancelInterruption();
        machine.losePower(survival);
      } catch (ProcessKilledError _) {
        // The power has failed during the write.
      }

      assertThat(QuorumState.readFrom(machine.getDisk().openRoot()))
          .isIn(isWritten ? List.of(NEW_STATE) : List.of(OLD_STATE, NEW_STATE));
    }
  }

  @Test
  void detectsEachDamagedByteOfExtendedFile() throws IOException {
    for (int position = 0; position < 57; position++) {
      SimulatedMachine machine = createFullDiskWithUnpaddedFile();
      Disk disk = machine.getDisk().openRoot();
      try (DiskFile file = disk.openFile(QuorumState.FILE.name())) {
        file.write(file.getSizeBytes(), ByteBuffer.allocate(57 - (int) file.getSizeBytes()));
        assertThat(QuorumState.readFrom(disk)).isEqualTo(OLD_STATE);
        byte original = file.readIntactPrefix(57).get(position);

        file.write(position, ByteBuffer.wrap(new byte[] {(byte) ~original}));
      }

      assertThatThrownBy(() -> QuorumState.readFrom(disk))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  private static SimulatedMachine createFullDiskWithUnpaddedFile() throws IOException {
    SimulatedMachine machine = new Simulator(1).addMachine("witness");
    QuorumState.FILE.write(machine.getDisk().openRoot(), OLD_STATE);
    machine.getDisk().setAllocationUnitBytes(512);
    machine.getDisk().setFull(true);
    return machine;
  }
}
