package io.towline.network.transport.channel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.stream.ChunkedInput;
import io.towline.protocol.Records;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a file region to a TLS channel. Each chunk is read on a virtual thread, so that a slow disk
 * does not block the event loop. The channel is unwritable during a read, which holds back the
 * peer's next request; the change back to writable resumes the transfer.
 */
final class FileChunks implements ChunkedInput<ByteBuf> {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int WRITABILITY_INDEX = 1;

  private final Channel channel;
  private final Records.File region;
  private @Nullable CompletableFuture<ByteBuffer> completedRead;
  private boolean isReading;
  private int sentBytes;

  FileChunks(Channel channel, Records.File region) {
    this.channel = channel;
    this.region = region;
  }

  @Override
  public @Nullable ByteBuf readChunk(ByteBufAllocator allocator) {
    if (completedRead == null) {
      if (!isReading && !isEndOfInput()) {
        startRead();
      }
      return null;
    }
    ByteBuffer chunk = completedRead.join();
    completedRead = null;
    sentBytes += chunk.remaining();
    return Unpooled.wrappedBuffer(chunk);
  }

  @Deprecated
  @Override
  @SuppressWarnings("InlineMeSuggester") // The interface still requires this overload.
  public @Nullable ByteBuf readChunk(ChannelHandlerContext context) {
    return readChunk(context.alloc());
  }

  @Override
  public boolean isEndOfInput() {
    return sentBytes == region.sizeBytes();
  }

  @Override
  public long length() {
    return region.sizeBytes();
  }

  @Override
  public long progress() {
    return sentBytes;
  }

  /** Leaves the file open, since it belongs to its log. */
  @Override
  public void close() {}

  private void startRead() {
    var chunk =
        new Records.File(
            region.channel(),
            region.position() + sentBytes,
            Math.min(CHUNK_BYTES, region.sizeBytes() - sentBytes));
    setReading(true);
    var read = CompletableFuture.supplyAsync(chunk::toBuffer, Thread::startVirtualThread);
    var _ =
        read.whenCompleteAsync(
            (_, _) -> {
              completedRead = read;
              setReading(false);
            },
            channel.eventLoop());
  }

  private void setReading(boolean value) {
    isReading = value;
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    if (output != null) {
      output.setUserDefinedWritability(WRITABILITY_INDEX, !isReading);
    }
  }
}
