package io.towline.network.transport.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.AbstractReferenceCounted;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The pooled buffers that a handler fills for one response. They return to the pool once the
 * exchange and each message that refers to them are released.
 */
public final class ResponseBuffers extends AbstractReferenceCounted {
  private final List<ByteBuf> buffers = new ArrayList<>(1);
  private long sizeBytes;

  public long getSizeBytes() {
    return sizeBytes;
  }

  ByteBuffer allocateBuffer(int capacity) {
    ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(capacity);
    buffers.add(buffer);
    sizeBytes += capacity;
    return buffer.nioBuffer(0, capacity).slice();
  }

  /** Returns a message with the content of {@code slice} that keeps all the buffers valid. */
  public ByteBuf createMessage(ByteBuffer slice) {
    retain();
    return new UnpooledDirectByteBuf(PooledByteBufAllocator.DEFAULT, slice, slice.remaining()) {
      @Override
      protected void deallocate() {
        ResponseBuffers.this.release();
      }
    };
  }

  @Override
  public ResponseBuffers touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    buffers.forEach(ByteBuf::release);
  }
}
