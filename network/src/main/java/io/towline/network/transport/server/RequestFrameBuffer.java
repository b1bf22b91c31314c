package io.towline.network.transport.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.towline.network.transport.channel.FrameBuffer;
import io.towline.network.transport.memory.ConnectionMemory;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Collects a request within its connection's memory. An incomplete one is kept in direct buffers:
 * its client can stall, and the collector would pause the node to copy a heap array that survives.
 * A complete frame stays reserved, with {@link #getHeldBytes}.
 */
public final class RequestFrameBuffer implements FrameBuffer {
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** The buffer object, array header and list slot of a frame or a chunk. */
  private static final int OVERHEAD_BYTES = 96;

  private final ByteBufAllocator allocator;
  private final ConnectionMemory memory;
  private final ArrayList<ByteBuf> chunks = new ArrayList<>(0);
  private int receivedBytes;
  private long reservedBytes;

  public RequestFrameBuffer(ByteBufAllocator allocator, ConnectionMemory memory) {
    this.allocator = allocator;
    this.memory = memory;
  }

  public static long getHeldBytes(int sizeBytes) {
    return (long) OVERHEAD_BYTES + sizeBytes;
  }

  @Override
  public byte @Nullable [] appendBytes(ByteBuf input, int frameSize) {
    if (input.readableBytes() >= frameSize - receivedBytes) {
      return completeFrame(input, frameSize);
    }
    while (input.isReadable()) {
      if (chunks.isEmpty() || !chunks.getLast().isWritable()) {
        // Doubling bounds the number of chunks for a client that sends single bytes.
        addChunk(Math.min(Math.max(input.readableBytes(), receivedBytes), MAX_CHUNK_BYTES));
      }
      int length = Math.min(input.readableBytes(), chunks.getLast().writableBytes());
      chunks.getLast().writeBytes(input, length);
      receivedBytes += length;
    }
    return null;
  }

  @Override
  public void clear() {
    memory.release(reservedBytes);
    releaseChunks();
  }

  private void addChunk(int capacity) {
    memory.reserve(getHeldBytes(capacity));
    memory.recordClientTransfer();
    reservedBytes += getHeldBytes(capacity);
    chunks.add(allocator.directBuffer(capacity));
  }

  private byte[] completeFrame(ByteBuf input, int frameSize) {
    // The array takes over the reservation of the chunks, which can be the larger one.
    memory.reserve(getHeldBytes(frameSize) - reservedBytes);
    byte[] frame = new byte[frameSize];
    input.readBytes(frame, receivedBytes, frameSize - receivedBytes);
    if (receivedBytes > 0) {
      int position = 0;
      for (ByteBuf chunk : chunks) {
        chunk.getBytes(0, frame, position, chunk.readableBytes());
        position += chunk.readableBytes();
      }
      releaseChunks();
    }
    return frame;
  }

  private void releaseChunks() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    chunks.trimToSize();
    receivedBytes = 0;
    reservedBytes = 0;
  }
}
