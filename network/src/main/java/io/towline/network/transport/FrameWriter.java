package io.towline.network.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import io.netty.util.concurrent.FastThreadLocal;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.Records;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Queues size-prefixed frames on one channel, without flushing. File regions go out by {@code
 * sendfile}, or in chunks under TLS. Used only on the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
final class FrameWriter {
  private static final int SCRATCH_BYTES = 64 << 10;
  private static final int MAX_SCRATCH_BYTES = 512 << 10;

  /** Netty's objects for one queued buffer. */
  private static final int BUFFER_OVERHEAD_BYTES = 192;

  private static final FastThreadLocal<WireWriter> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected WireWriter initialValue() {
          return new WireWriter(SCRATCH_BYTES);
        }
      };

  private final Channel channel;
  private final boolean usesTls;

  FrameWriter(Channel channel, boolean usesTls) {
    this.channel = channel;
    this.usesTls = usesTls;
  }

  /**
   * Queues what {@code content} writes, then {@code body}, which is released but not copied.
   * Records in a direct buffer are not copied either, so they must stay valid until written. If
   * {@code content} or {@code meter} throws, nothing is queued or released.
   *
   * @return the bytes that the frame holds until it is written, which {@code meter} has reserved
   */
  long writeFrame(Consumer<WireWriter> content, @Nullable ByteBuf body, MemoryMeter meter) {
    WireWriter writer = SCRATCH.get();
    try {
      writer.reset();
      writer.setMeter(meter);
      writer.writeInt(0);
      content.accept(writer);
      int bodyBytes = body == null ? 0 : body.readableBytes();
      writer.setInt(0, Math.addExact(writer.sizeBytes() - Integer.BYTES, bodyBytes));
      List<Records> segments = writer.toSegments();
      long heldBytes = (long) BUFFER_OVERHEAD_BYTES + bodyBytes;
      for (Records segment : segments) {
        heldBytes += isOnHeap(segment) ? segment.sizeBytes() : 0;
      }
      meter.reserve(heldBytes);
      writeSegments(segments);
      if (body != null) {
        write(body);
      }
      return heldBytes;
    } finally {
      writer.reset();
      if (writer.capacityBytes() > MAX_SCRATCH_BYTES) {
        SCRATCH.remove(); // One large response must not pin its array for the life of the thread.
      }
    }
  }

  private static boolean isOnHeap(Records segment) {
    return segment instanceof Records.Memory(ByteBuffer buffer) && !buffer.isDirect();
  }

  private void writeSegments(List<Records> segments) {
    for (int start = 0; start < segments.size(); ) {
      if (segments.get(start) instanceof Records.File file) {
        write(createRegion(file));
        start++;
      } else if (segments.get(start) instanceof Records.Memory(ByteBuffer buffer)
          && buffer.isDirect()) {
        write(Unpooled.wrappedBuffer(buffer));
        start++;
      } else {
        start = writeMemoryRun(segments, start);
      }
    }
  }

  /** Runs {@code listener} once everything queued so far is written or has failed. */
  void addWriteListener(Runnable listener) {
    channel.write(Unpooled.EMPTY_BUFFER).addListener(_ -> listener.run());
  }

  /** Copies consecutive heap segments into one direct buffer, and returns the next index. */
  private int writeMemoryRun(List<Records> segments, int start) {
    int end = start;
    int sizeBytes = 0;
    for (; end < segments.size() && isOnHeap(segments.get(end)); end++) {
      sizeBytes += segments.get(end).sizeBytes();
    }
    ByteBuf output = channel.alloc().directBuffer(sizeBytes);
    for (int index = start; index < end; index++) {
      ByteBuffer source = ((Records.Memory) segments.get(index)).buffer();
      if (source.hasArray()) {
        output.writeBytes(
            source.array(), source.arrayOffset() + source.position(), source.remaining());
      } else {
        output.writeBytes(source.duplicate());
      }
    }
    write(output);
    return end;
  }

  /** Netty closes a file after sending it, but this one belongs to its log. */
  private Object createRegion(Records.File file) {
    if (!usesTls) {
      return new DefaultFileRegion(file.channel(), file.position(), file.sizeBytes()) {
        @Override
        protected void deallocate() {}
      };
    }
    return new FileChunks(channel, file);
  }

  private void write(Object message) {
    channel.write(message, channel.voidPromise());
  }
}
