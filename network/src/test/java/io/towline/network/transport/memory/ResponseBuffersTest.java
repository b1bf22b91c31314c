package io.towline.network.transport.memory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.FileRegion;
import io.netty.channel.embedded.EmbeddedChannel;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.FileLease;
import io.towline.protocol.Records;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
class ResponseBuffersTest {
  private static final int SEGMENT_BYTES = 8;

  private record Lease(Records.File region, AtomicBoolean isDeleted) implements FileLease {
    @Override
    public boolean isValid() {
      return true;
    }

    @Override
    public boolean isObsolete() {
      return isDeleted.get();
    }

    @Override
    public void release() {}
  }

  /** Keeps every flushed message queued, as a socket with a full send buffer does. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel() {
        @Override
        protected void doWrite(ChannelOutboundBuffer output) {}
      };

  private final AtomicBoolean isDeleted = new AtomicBoolean();

  @TempDir Path directory;

  @Test
  void failsAConnectionOnlyAfterItHasKeptADeletedFileOpen() throws IOException {
    try (FileChannel file = openSegment()) {
      channel.writeAndFlush(createRegion(file), channel.voidPromise());
      runFor(600);
      isDeleted.set(true);
      runFor(10);
      assertThatThrownBy(() -> runFor(1)).isInstanceOf(MemoryLimitException.class);

      channel.unsafe().outboundBuffer().remove();
      assertThat(channel.runScheduledPendingTasks()).as("the next timer's delay").isEqualTo(-1);
    }
  }

  // journal/bugs/replication/R-200-slow-reader-of-compacted-log.md
  @Test
  void keepsAConnectionWithADeletedFileUntilItStopsReading() throws IOException {
    try (FileChannel file = openSegment()) {
      int earlierMessageCount = 3;
      for (int index = 0; index < earlierMessageCount; index++) {
        channel.write(Unpooled.wrappedBuffer(new byte[1]), channel.voidPromise());
      }
      channel.writeAndFlush(createRegion(file), channel.voidPromise());
      isDeleted.set(true);
      ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
      for (int index = 0; index < earlierMessageCount; index++) {
        runFor(10);
        output.removeBytes(1);
      }
      for (int index = 1; index < SEGMENT_BYTES; index++) {
        runFor(10);
        output.progress(1);
      }

      runFor(10);
      assertThatThrownBy(() -> runFor(1)).isInstanceOf(MemoryLimitException.class);
      output.remove();
    }
  }

  private FileChannel openSegment() throws IOException {
    return FileChannel.open(Files.write(directory.resolve("segment"), new byte[SEGMENT_BYTES]));
  }

  private FileRegion createRegion(FileChannel file) {
    channel.freezeTime();
    var lease = new Lease(new Records.File(file, 0, SEGMENT_BYTES), isDeleted);
    var buffers = new ResponseBuffers();
    buffers.allocateBuffer(SEGMENT_BYTES, null);
    buffers.replaceLastBuffer(lease);
    FileRegion region = requireNonNull(buffers.createRegion(lease.region(), channel));
    buffers.release();
    return region;
  }

  private void runFor(int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      channel.advanceTimeBy(1, SECONDS);
      channel.runScheduledPendingTasks();
      channel.checkException();
    }
  }
}
