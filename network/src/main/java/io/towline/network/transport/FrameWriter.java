package io.towline.network.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import io.netty.util.concurrent.FastThreadLocal;
import io.towline.protocol.Records;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Queues size-prefixed frames on one channel, without flushing. File regions go out by {@code
 * sendfile}, or in chunks under TLS. Used only on the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
final class FrameWriter {
  private static final int SCRATCH_BYTES = 64 << 10;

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

  /** Returns the thread's writer, positioned after a size prefix. Pass it to {@link #endFrame}. */
  static WireWriter beginFrame() {
    WireWriter writer = SCRATCH.get();
    writer.reset();
    writer.writeInt(0);
    return writer;
  }

  void endFrame(WireWriter writer) {
    endFrame(writer, Unpooled.EMPTY_BUFFER);
  }

  /**
   * Queues the content of {@code writer}, then {@code body}, which is released but not copied.
   * Records in a direct buffer are not copied either, so they must stay valid until written.
   */
  void endFrame(WireWriter writer, ByteBuf body) {
    int remainingBytes = writer.sizeBytes();
    writer.setInt(0, Math.addExact(remainingBytes - Integer.BYTES, body.readableBytes()));
    List<Records> segments = writer.toSegments();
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
    if (body.isReadable()) {
      write(body);
    } else {
      body.release();
    }
    writer.reset();
    if (remainingBytes > 16 * SCRATCH_BYTES && segments.size() == 1) {
      SCRATCH.remove(); // One huge response must not pin its array for the life of the thread.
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
    for (;
        end < segments.size()
            && segments.get(end) instanceof Records.Memory memory
            && !memory.buffer().isDirect();
        end++) {
      sizeBytes += memory.sizeBytes();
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
