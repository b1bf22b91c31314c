package io.towline.network.transport.channel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/**
 * Gives every socket read of an event loop the same buffer, so a read allocates nothing and an idle
 * connection holds nothing. Only for pipelines that copy all bytes out before the next read.
 */
final class SharedReceiveBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int SIZE_BYTES = 256 << 10;

  private static final FastThreadLocal<ByteBuf> BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.unreleasableBuffer(
              Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(SIZE_BYTES)));
        }
      };

  @Override
  @SuppressWarnings("deprecation") // Netty's own interface declares the deprecated return type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return BUFFER.get().clear();
      }

      @Override
      public int guess() {
        return SIZE_BYTES;
      }
    };
  }
}
