package io.towline.network.transport.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.towline.config.resource.MemoryPool;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.client.ResponseFrameBuffer;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.TrafficMemory;
import io.towline.network.transport.server.RequestFrameBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FrameReaderTest {
  private static final int MAX_BYTES = 100 << 20;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000, 1 << 20})
  void reassemblesFramesFromAnySplit(int chunkBytes) {
    var random = new Random(chunkBytes);
    var expected = new ArrayList<ByteBuffer>();
    ByteBuf stream = Unpooled.buffer();
    for (int size : new int[] {0, 1, 70_000, 5, 9000}) {
      byte[] frame = new byte[size];
      random.nextBytes(frame);
      expected.add(ByteBuffer.wrap(frame));
      stream.writeInt(size).writeBytes(frame);
    }
    assertThat(readFrames(new ResponseFrameBuffer(), stream.duplicate(), chunkBytes))
        .isEqualTo(expected);
    var pool = new MemoryPool(MAX_BYTES);
    var memory = new ConnectionMemory(new TrafficMemory("limit", pool, () -> 0), _ -> {});
    assertThat(readFrames(new RequestFrameBuffer(allocator, memory), stream, chunkBytes))
        .isEqualTo(expected);
    assertThat(allocator.metric().usedDirectMemory()).isZero();
    assertThat(pool.getUsedBytes()).isBetween(77_000L, 80_000L);
    expected.forEach(frame -> memory.release(RequestFrameBuffer.getHeldBytes(frame.limit())));
    assertThat(pool.getUsedBytes()).isZero();
  }

  private static List<ByteBuffer> readFrames(FrameBuffer buffer, ByteBuf stream, int chunkBytes) {
    var reader = new FrameReader(buffer);
    var frames = new ArrayList<ByteBuffer>();
    while (stream.isReadable()) {
      for (ByteBuf chunk = stream.readSlice(Math.min(chunkBytes, stream.readableBytes()));
          chunk.isReadable(); ) {
        Optional.ofNullable(reader.readFrame(chunk, MAX_BYTES)).ifPresent(frames::add);
      }
    }
    return frames;
  }

  @Test
  void reservesMemoryForTheBytesReceivedAndNotTheDeclaredSize() {
    var pool = new MemoryPool(100_000);
    var reader =
        new FrameReader(
            new RequestFrameBuffer(
                allocator,
                new ConnectionMemory(
                    new TrafficMemory("towline.network.request.memory.bytes", pool, () -> 0),
                    _ -> {})));
    assertThat(reader.readFrame(Unpooled.buffer().writeInt(MAX_BYTES).writeZero(10_000), MAX_BYTES))
        .isNull();
    assertThat(allocator.metric().usedDirectMemory()).isEqualTo(10_000);
    assertThatThrownBy(() -> reader.readFrame(Unpooled.buffer().writeZero(100_000), MAX_BYTES))
        .isInstanceOf(MemoryLimitException.class)
        .hasMessageContaining("towline.network.request.memory.bytes");
    reader.reset();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
    assertThat(pool.getUsedBytes()).isZero();
  }
}
