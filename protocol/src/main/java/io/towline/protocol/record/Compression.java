package io.towline.protocol.record;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MemoryMeter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.xerial.snappy.SnappyOutputStream;

/** The compression codecs of a record batch. */
public enum Compression {
  NONE(0),
  GZIP(1),
  SNAPPY(2),
  LZ4(3),
  ZSTD(4);

  private static final Compression[] VALUES = values();
  private static final int STREAM_BUFFER_BYTES = 8192;
  private static final int EXPECTED_RATIO = 4;

  private final int id;

  Compression(int id) {
    this.id = id;
  }

  /** Returns the codec with {@code id}, and throws {@link MalformedInputException} if none has. */
  public static Compression forId(int id) {
    if (id < 0 || id >= VALUES.length) {
      throw new MalformedInputException("Unknown compression id=" + id);
    }
    return VALUES[id];
  }

  /** Returns the value of the batch attributes' compression bits. */
  public int id() {
    return id;
  }

  /** Compresses the remaining bytes of {@code source}, whose position does not change. */
  public ByteBuffer compress(ByteBuffer source) {
    if (this == NONE) {
      return source.slice();
    }
    ByteBuffer heap = toHeapBuffer(source);
    var compressed = new ByteArrayOutputStream(heap.remaining() / 2);
    try (OutputStream output = openOutput(compressed)) {
      output.write(heap.array(), heap.arrayOffset(), heap.remaining());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(compressed.toByteArray());
  }

  /**
   * Decompresses the remaining bytes of {@code source}, whose position does not change.
   *
   * @throws DecompressionLimitException if compressed data expands beyond {@code maxBytes}
   * @throws MalformedInputException if the data is invalid
   */
  public ByteBuffer decompress(ByteBuffer source, int maxBytes) {
    if (this == NONE) {
      return source.slice();
    }
    ByteBuffer heap = toHeapBuffer(source);
    ByteBuffer small = this == ZSTD ? SmallZstdFrames.tryDecompress(heap, maxBytes) : null;
    if (small != null) {
      return small;
    }
    try (InputStream input = openInput(heap, maxBytes, MemoryMeter.UNLIMITED)) {
      return readFully(input, (long) EXPECTED_RATIO * source.remaining(), maxBytes);
    } catch (IOException e) {
      throw createDataError(e);
    }
  }

  MalformedInputException createDataError(IOException cause) {
    return new MalformedInputException("Invalid " + this + " data: " + cause.getMessage(), cause);
  }

  private OutputStream openOutput(OutputStream target) throws IOException {
    return switch (this) {
      case NONE -> target;
      case GZIP -> new GZIPOutputStream(target, STREAM_BUFFER_BYTES);
      case SNAPPY -> new SnappyOutputStream(target);
      case LZ4 -> new LZ4FrameOutputStream(target, LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB);
      case ZSTD -> new ZstdOutputStreamNoFinalizer(target, RecyclingBufferPool.INSTANCE);
    };
  }

  /** {@code meter} reserves the buffer for a block above 64 KiB. */
  InputStream openInput(ByteBuffer data, int maxBytes, MemoryMeter meter) throws IOException {
    ByteBuffer heap = toHeapBuffer(data);
    var source = new ByteArrayInputStream(heap.array(), heap.arrayOffset(), heap.remaining());
    return switch (this) {
      case NONE -> source;
      case GZIP -> new GZIPInputStream(source, STREAM_BUFFER_BYTES);
      case SNAPPY -> new SnappyInput(heap, maxBytes, meter);
      case LZ4 -> new Lz4Input(heap, meter);
      case ZSTD -> new ZstdInputStreamNoFinalizer(source, RecyclingBufferPool.INSTANCE);
    };
  }

  private static ByteBuffer readFully(InputStream input, long expectedBytes, int maxBytes)
      throws IOException {
    byte[] bytes = new byte[Math.clamp(expectedBytes, 0, maxBytes)];
    int size = input.readNBytes(bytes, 0, bytes.length);
    for (int next = input.read(); next >= 0; next = input.read()) {
      if (size == maxBytes) {
        throw new DecompressionLimitException(maxBytes);
      }
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * size + 1, 0, maxBytes));
      bytes[size++] = (byte) next;
      size += input.readNBytes(bytes, size, bytes.length - size);
    }
    return ByteBuffer.wrap(bytes, 0, size);
  }

  /** Returns the remaining bytes at position 0 of a buffer that has an accessible array. */
  private static ByteBuffer toHeapBuffer(ByteBuffer source) {
    return source.hasArray()
        ? source.slice()
        : ByteBuffer.allocate(source.remaining()).put(source.slice()).flip();
  }
}
