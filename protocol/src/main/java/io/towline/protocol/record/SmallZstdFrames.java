package io.towline.protocol.record;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses small Zstandard data with one reused context. A stream allocates its own context and
 * window, which costs more than decompressing a typical batch of the metadata log.
 */
final class SmallZstdFrames {
  private static final int MAX_SOURCE_BYTES = 64 << 10;
  private static final ReentrantLock LOCK = new ReentrantLock();
  private static final ZstdDecompressCtx CONTEXT = new ZstdDecompressCtx();
  private static final byte[] OUTPUT = new byte[512 << 10];

  private SmallZstdFrames() {}

  /**
   * Returns null if {@code source}, which needs an array, is large or invalid or expands beyond
   * {@code maxBytes}, or if another thread has the context.
   */
  static @Nullable ByteBuffer tryDecompress(ByteBuffer source, int maxBytes) {
    if (source.remaining() > MAX_SOURCE_BYTES || !LOCK.tryLock()) {
      return null;
    }
    try {
      int sizeBytes =
          CONTEXT.decompressByteArray(
              OUTPUT,
              0,
              Math.clamp(maxBytes, 0, OUTPUT.length),
              source.array(),
              source.arrayOffset() + source.position(),
              source.remaining());
      return ByteBuffer.wrap(Arrays.copyOf(OUTPUT, sizeBytes));
    } catch (ZstdException _) {
      return null;
    } finally {
      LOCK.unlock();
    }
  }
}
