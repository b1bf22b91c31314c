package io.towline.network.transport.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.AdaptiveByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.FileLease;
import io.towline.protocol.Records;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pooled buffers that a handler fills for one response, and the files that it sends instead.
 * They are released once the exchange and each message that refers to them are.
 */
public final class ResponseBuffers extends AbstractReferenceCounted {
  /** The default allocator frees an empty chunk, so each response would fault in new pages. */
  private static final ByteBufAllocator ALLOCATOR = new AdaptiveByteBufAllocator();

  private static final int LEASE_CHECK_INTERVAL_MS = 1000;

  /** A client that holds a deleted file open may read nothing for this many intervals. */
  private static final int MAX_STALLED_CHECK_COUNT = 10;

  /**
   * The message that a channel is writing, by identity, and the bytes that it has written of it.
   */
  private record WritePosition(int messageHash, long writtenBytes) {}

  private final List<ByteBuf> buffers = new ArrayList<>(1);
  private final List<FileLease> leases = new ArrayList<>();
  private final Map<Records.File, FileLease> leasesByRegion = new HashMap<>();
  private long sizeBytes;
  private long fileBytes;
  private @Nullable ScheduledFuture<?> leaseTimer;
  private @Nullable WritePosition writePosition;
  private int stalledCheckCount;

  /** Returns the size of the buffers. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getFileBytes() {
    return fileBytes;
  }

  ByteBuffer allocateBuffer(int capacity) {
    ByteBuf buffer = ALLOCATOR.directBuffer(capacity);
    buffers.add(buffer);
    sizeBytes += capacity;
    return buffer.nioBuffer(0, capacity).slice();
  }

  /** Frees the latest buffer, keeps {@code lease} in its place, and returns the freed bytes. */
  int replaceLastBuffer(FileLease lease) {
    ByteBuf buffer = buffers.removeLast();
    int capacity = buffer.capacity();
    buffer.release();
    sizeBytes -= capacity;
    fileBytes += lease.region().sizeBytes();
    leases.add(lease);
    leasesByRegion.putIfAbsent(lease.region(), lease);
    return capacity;
  }

  /** Returns a message with the content of {@code slice} that keeps all the buffers valid. */
  public ByteBuf createMessage(ByteBuffer slice) {
    retain();
    return new UnpooledDirectByteBuf(ALLOCATOR, slice, slice.remaining()) {
      @Override
      protected void deallocate() {
        ResponseBuffers.this.release();
      }
    };
  }

  /**
   * Returns a message that sends {@code file} and keeps it open, or null if it is not leased.
   * {@code channel} is closed if it keeps a deleted file open and stops reading.
   */
  public @Nullable FileRegion createRegion(Records.File file, Channel channel) {
    FileLease lease = leasesByRegion.get(file);
    if (lease == null) {
      return null;
    }
    if (leaseTimer == null) {
      leaseTimer =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(
                  () -> checkLeases(channel),
                  LEASE_CHECK_INTERVAL_MS,
                  LEASE_CHECK_INTERVAL_MS,
                  MILLISECONDS);
    }
    retain();
    return new DefaultFileRegion(file.channel(), file.position(), file.sizeBytes()) {
      // The transport calls this before each sendfile.
      @Override
      public void open() throws IOException {
        if (!lease.isValid()) {
          throw new IOException("The log was truncated while its records were being sent");
        }
        super.open();
      }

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
    if (leaseTimer != null) {
      leaseTimer.cancel(false);
    }
    buffers.forEach(ByteBuf::release);
    leases.forEach(FileLease::release);
  }

  private void checkLeases(Channel channel) {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    if (output == null || leases.stream().noneMatch(FileLease::isObsolete)) {
      return;
    }
    var position =
        new WritePosition(System.identityHashCode(output.current()), output.currentProgress());
    stalledCheckCount = position.equals(writePosition) ? stalledCheckCount + 1 : 0;
    writePosition = position;
    if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT) {
      channel
          .pipeline()
          .fireExceptionCaught(
              new MemoryLimitException(
                  "its unread response keeps the disk space of a deleted segment"));
    }
  }
}
