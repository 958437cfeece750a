package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.quorumlog.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameAssemblerTest {
  private final List<byte[]> deliveredFrames = new ArrayList<>();
  private final ConnectionHandler handler =
      new ConnectionHandler() {
        @Override
        public void handleFrame(ByteBuf frame) {
          deliveredFrames.add(ByteBufUtil.getBytes(frame));
        }

        @Override
        public void handleClose(CloseReason reason) {}
      };

  @Test
  void passesLargeFrameAsOneBuffer() {
    List<Integer> sizes = new ArrayList<>();
    var assembler =
        new FrameAssembler(Unpooled::buffer, (input, _) -> sizes.add(input.readableBytes()));
    ByteBuf stream = Unpooled.buffer().writeInt(6).writeZero(6).writeInt(996).writeZero(996);
    while (stream.isReadable()) {
      assembler.addInput(stream.readBytes(101));
    }
    assertThat(sizes).containsExactly(10, 1000);
  }

  @Test
  void deliversSameFramesAndReleasesAllBuffersForAnyReadsFlushesAndDelays() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var allocator = new UnpooledByteBufAllocator(true);
      List<byte[]> frames = new ArrayList<>();
      ByteBuf stream = Unpooled.buffer();
      for (int count = 0; count < 20; count++) {
        byte[] frame = new byte[random.nextInt(random.nextBoolean() ? 5 : 200_000)];
        random.nextBytes(frame);
        frames.add(frame);
        stream.writeInt(frame.length).writeBytes(frame);
      }
      var reader = new FrameReader(allocator, 1 << 20, /* hasChecksums= */ false);
      var assembler =
          new FrameAssembler(
              sizeBytes -> random.nextInt(5) == 0 ? null : allocator.directBuffer(sizeBytes),
              (input, _) -> reader.append(input, true, false));
      deliveredFrames.clear();
      while (stream.isReadable()) {
        int sizeBytes =
            Math.min(stream.readableBytes(), 1 + random.nextInt(random.nextBoolean() ? 4 : 32_768));
        ByteBuf freeSpace = random.nextBoolean() ? assembler.sliceFreeSpace() : null;
        ByteBuf input = freeSpace != null ? freeSpace : allocator.directBuffer(sizeBytes);
        if (random.nextInt(10) == 0) {
          // The socket had no bytes.
          input.release();
        } else {
          assembler.addInput(input.writeBytes(stream, Math.min(sizeBytes, input.writableBytes())));
        }
        if (random.nextInt(40) == 0) {
          assembler.flushFrame();
        }
        while ((!stream.isReadable() || random.nextInt(20) == 0) && reader.hasFrame()) {
          reader.deliverFrame(handler);
        }
        reader.trim();
      }
      assertThat(deliveredFrames).as("seed=%d", seed).containsExactlyElementsOf(frames);
      assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
  }

  @Test
  void checksTheFrameAfterOneThatWasVerified() {
    var reader =
        new FrameReader(UnpooledByteBufAllocator.DEFAULT, 1 << 20, /* hasChecksums= */ true);
    for (boolean isVerified : List.of(true, false)) {
      ByteBuf frame = Unpooled.buffer();
      FrameChecksum.writeFrame(frame, output -> output.writeLong(7));
      assertThat(FrameChecksum.hasIntactPayload(frame)).isTrue();
      if (!isVerified) {
        assertThat(FrameChecksum.hasIntactPayload(frame.setByte(10, 1))).isFalse();
      }
      reader.append(frame, true, isVerified);
    }

    reader.deliverFrame(handler);

    assertThatThrownBy(() -> reader.deliverFrame(handler)).hasMessageContaining("wrong checksum");
    assertThat(deliveredFrames).hasSize(1);
  }
}
