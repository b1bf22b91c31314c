package io.towline.network.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.network.ConnectionException;
import io.towline.network.Exchange;
import io.towline.protocol.FileLease;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FileTransferTest {
  private static final int SIZE_BYTES = 8 << 20;

  enum LeaseState {
    VALID,
    TRUNCATED,
    /** Only {@link FileLease#readChunk} reports it, which {@code sendfile} would bypass. */
    LAST_CHUNK_DAMAGED
  }

  private record Lease(Records.File region, LeaseState state, CountDownLatch released)
      implements FileLease {
    @Override
    public ByteBuffer readChunk(int chunkIndex, ByteBuffer buffer) throws IOException {
      if (state == LeaseState.LAST_CHUNK_DAMAGED && chunkIndex == SIZE_BYTES / CHUNK_BYTES - 1) {
        throw new IOException("The chunk at chunkIndex=%d has changed".formatted(chunkIndex));
      }
      return FileLease.super.readChunk(chunkIndex, buffer);
    }

    @Override
    public boolean isValid() {
      return state != LeaseState.TRUNCATED;
    }

    @Override
    public boolean isObsolete() {
      return false;
    }

    @Override
    public void release() {
      released.countDown();
    }
  }

  @ParameterizedTest
  @EnumSource
  void sendsALeasedRegionOnlyWhileItIsValid(LeaseState state, @TempDir Path directory)
      throws Exception {
    byte[] content = new byte[SIZE_BYTES];
    new Random(1).nextBytes(content);
    try (var node = new TestNode(Map.of());
        var file = FileChannel.open(Files.write(directory.resolve("segment"), content))) {
      var lease = new Lease(new Records.File(file, 0, SIZE_BYTES), state, new CountDownLatch(1));
      var exchanges = node.collectExchanges(FetchRequest.class);
      var received =
          node.start().createSender().send(new FetchRequestBuilder().build(), TestNode.TIMEOUT_MS);
      Exchange<FetchRequest, FetchResponse> exchange = exchanges.take();

      exchange.memory().allocateResponseBuffer(SIZE_BYTES);
      exchange.memory().replaceLastBuffer(lease);
      var partition = new FetchResponseBuilder.Partition().setRecords(lease.region()).build();
      var topic = new FetchResponseBuilder.Topic().setPartitions(List.of(partition)).build();
      exchange.sendResponse(new FetchResponseBuilder().setResponses(List.of(topic)).build());

      if (state == LeaseState.VALID) {
        Records records = received.join().responses().getFirst().partitions().getFirst().records();
        assertThat(records.toBuffer()).isEqualTo(ByteBuffer.wrap(content));
      } else {
        assertThatThrownBy(received::join).hasCauseInstanceOf(ConnectionException.class);
      }
      assertThat(lease.released().await(TestNode.TIMEOUT_MS, MILLISECONDS)).isTrue();
    }
  }
}
