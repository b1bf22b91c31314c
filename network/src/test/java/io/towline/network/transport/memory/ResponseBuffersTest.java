package io.towline.network.transport.memory;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

class ResponseBuffersTest {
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

  @Test
  void failsAConnectionOnlyAfterItHasKeptADeletedFileOpen(@TempDir Path directory)
      throws IOException {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    try (var file = FileChannel.open(Files.write(directory.resolve("segment"), new byte[8]))) {
      var lease = new Lease(new Records.File(file, 0, 8), new AtomicBoolean());
      var buffers = new ResponseBuffers();
      buffers.allocateBuffer(8);
      buffers.replaceLastBuffer(lease);
      var message = buffers.createRegion(lease.region(), channel);
      buffers.release();

      runFor(channel, 600);
      lease.isDeleted().set(true);
      runFor(channel, 10);
      assertThatThrownBy(() -> runFor(channel, 1)).isInstanceOf(MemoryLimitException.class);

      message.release();
      assertThat(channel.runScheduledPendingTasks()).as("the next timer's delay").isEqualTo(-1);
    }
  }

  private static void runFor(EmbeddedChannel channel, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      channel.advanceTimeBy(1, SECONDS);
      channel.runScheduledPendingTasks();
      channel.checkException();
    }
  }
}
