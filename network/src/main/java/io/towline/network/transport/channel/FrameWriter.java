package io.towline.network.transport.channel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultFileRegion;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.towline.network.transport.memory.ResponseBuffers;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.Records;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Queues size-prefixed frames on one channel, without flushing. File regions go out by {@code
 * sendfile}, or in chunks under TLS. Used only on the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
public final class FrameWriter {
  private static final int SCRATCH_BYTES = 64 << 10;
  private static final int MAX_SCRATCH_BYTES = 512 << 10;

  /** A larger buffer would fragment the pool, and a longer copy would delay a safepoint. */
  private static final int MAX_BUFFER_BYTES = 256 << 10;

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

  public FrameWriter(Channel channel, boolean usesTls) {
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
  public long writeFrame(Consumer<WireWriter> content, @Nullable ByteBuf body, MemoryMeter meter) {
    return writeFrame(content, body, meter, null);
  }

  /** The same, where {@code buffers} holds the records in direct buffers and in leased files. */
  public long writeFrame(
      Consumer<WireWriter> content,
      @Nullable ByteBuf body,
      MemoryMeter meter,
      @Nullable ResponseBuffers buffers) {
    WireWriter writer = SCRATCH.get();
    var frame = new Frame(meter, buffers);
    try {
      writer.reset();
      writer.setMeter(meter);
      writer.setSink(frame::addSegments);
      writer.writeInt(0);
      content.accept(writer);
      frame.addSegments(writer.toSegments());
      return frame.queueMessages(body);
    } catch (RuntimeException e) {
      frame.messages.forEach(ReferenceCountUtil::release);
      throw e;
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

  /** Runs {@code listener} once everything queued so far is written or has failed. */
  public void addWriteListener(Runnable listener) {
    channel.write(Unpooled.EMPTY_BUFFER).addListener(_ -> listener.run());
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

  /** The messages of one frame, which are queued once its size is known. */
  private final class Frame {
    private final MemoryMeter meter;
    private final @Nullable ResponseBuffers buffers;
    private final List<Object> messages = new ArrayList<>(2);
    private int sizeBytes;
    private long heldBytes;

    Frame(MemoryMeter meter, @Nullable ResponseBuffers buffers) {
      this.meter = meter;
      this.buffers = buffers;
    }

    void addSegments(List<Records> segments) {
      long copiedBytes = BUFFER_OVERHEAD_BYTES;
      for (Records segment : segments) {
        sizeBytes = Math.addExact(sizeBytes, segment.sizeBytes());
        copiedBytes += isOnHeap(segment) ? segment.sizeBytes() : 0;
      }
      meter.reserve(copiedBytes);
      heldBytes += copiedBytes;
      for (int index = 0; index < segments.size(); ) {
        Records segment = segments.get(index);
        if (isOnHeap(segment)) {
          index = addHeapSegments(segments, index);
        } else {
          messages.add(createMessage(segment));
          index++;
        }
      }
    }

    private Object createMessage(Records segment) {
      if (segment instanceof Records.File file) {
        Object leased = buffers == null ? null : buffers.createRegion(file, channel);
        return leased != null ? leased : createRegion(file);
      }
      ByteBuffer bytes = ((Records.Memory) segment).buffer();
      return buffers == null ? Unpooled.wrappedBuffer(bytes) : buffers.createMessage(bytes);
    }

    /** Returns the bytes that the queued messages hold. */
    long queueMessages(@Nullable ByteBuf body) {
      if (body != null) {
        meter.reserve(body.readableBytes());
        heldBytes += body.readableBytes();
        sizeBytes = Math.addExact(sizeBytes, body.readableBytes());
        messages.add(body);
      }
      ((ByteBuf) messages.getFirst()).setInt(0, sizeBytes - Integer.BYTES);
      for (Object message : messages) {
        channel.write(message, channel.voidPromise());
      }
      return heldBytes;
    }

    /** Copies consecutive heap segments into direct buffers, and returns the next index. */
    private int addHeapSegments(List<Records> segments, int start) {
      int end = start;
      int remainingBytes = 0;
      for (; end < segments.size() && isOnHeap(segments.get(end)); end++) {
        remainingBytes += segments.get(end).sizeBytes();
      }
      ByteBuf output = Unpooled.EMPTY_BUFFER;
      for (int index = start; index < end; index++) {
        ByteBuffer source = ((Records.Memory) segments.get(index)).buffer();
        for (int position = source.position(); position < source.limit(); ) {
          if (!output.isWritable()) {
            output = channel.alloc().directBuffer(Math.min(remainingBytes, MAX_BUFFER_BYTES));
            messages.add(output);
          }
          int length = Math.min(source.limit() - position, output.writableBytes());
          if (source.hasArray()) {
            output.writeBytes(source.array(), source.arrayOffset() + position, length);
          } else {
            output.writeBytes(source.slice(position, length));
          }
          position += length;
          remainingBytes -= length;
        }
      }
      return end;
    }
  }
}
