package io.towline.network.transport.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.AdaptiveByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.FileLease;
import io.towline.protocol.Records;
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

  /** {@code largeBatchAccount} counts {@code bytes}; if it is null, the request's memory does. */
  private record Buffer(ByteBuf bytes, @Nullable ConnectionMemory largeBatchAccount) {
    void release() {
      int capacity = bytes.capacity();
      bytes.release();
      if (largeBatchAccount != null) {
        largeBatchAccount.release(capacity);
      }
    }

    int getRequestBytes() {
      return largeBatchAccount == null ? bytes.capacity() : 0;
    }
  }

  private final List<Buffer> buffers = new ArrayList<>(1);
  private final List<FileLease> leases = new ArrayList<>();
  private final Map<Records.File, FileLease> leasesByRegion = new HashMap<>();
  private long sizeBytes;
  private long recordBytes;
  private @Nullable ScheduledFuture<?> leaseTimer;
  private @Nullable WritePosition writePosition;
  private int stalledCheckCount;

  /** Returns the size of the buffers that the request's memory counts. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of all buffers and files. */
  public long getRecordBytes() {
    return recordBytes;
  }

  ByteBuffer allocateBuffer(int capacity, @Nullable ConnectionMemory largeBatchAccount) {
    var buffer = new Buffer(ALLOCATOR.directBuffer(capacity), largeBatchAccount);
    buffers.add(buffer);
    sizeBytes += buffer.getRequestBytes();
    recordBytes += capacity;
    return buffer.bytes.nioBuffer(0, capacity).slice();
  }

  /**
   * Frees the latest buffer, keeps {@code lease} in its place, and returns the request's freed
   * bytes.
   */
  int replaceLastBuffer(FileLease lease) {
    Buffer buffer = buffers.removeLast();
    int requestBytes = buffer.getRequestBytes();
    sizeBytes -= requestBytes;
    recordBytes += lease.region().sizeBytes() - buffer.bytes.capacity();
    buffer.release();
    leases.add(lease);
    leasesByRegion.putIfAbsent(lease.region(), lease);
    return requestBytes;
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
    return new LeasedRegion(lease, this::release);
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
    buffers.forEach(Buffer::release);
    leases.forEach(FileLease::release);
  }

  private void checkLeases(Channel channel) {
    WritePosition position = WritePosition.findPosition(channel);
    if (position == null || leases.stream().noneMatch(FileLease::isObsolete)) {
      return;
    }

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
