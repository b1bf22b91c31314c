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
import org.junit.jupiter.params.provider.ValueSource;

class FileTransferTest {
  private static final int SIZE_BYTES = 8 << 20;

  private record Lease(Records.File region, boolean isValid, CountDownLatch released)
      implements FileLease {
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
  @ValueSource(booleans = {true, false})
  void sendsALeasedRegionOnlyWhileItIsValid(boolean isValid, @TempDir Path directory)
      throws Exception {
    byte[] content = new byte[SIZE_BYTES];
    new Random(1).nextBytes(content);
    try (var node = new TestNode(Map.of());
        var file = FileChannel.open(Files.write(directory.resolve("segment"), content))) {
      var lease = new Lease(new Records.File(file, 0, SIZE_BYTES), isValid, new CountDownLatch(1));
      var exchanges = node.collectExchanges(FetchRequest.class);
      var received =
          node.start().createSender().send(new FetchRequestBuilder().build(), TestNode.TIMEOUT_MS);
      Exchange<FetchRequest, FetchResponse> exchange = exchanges.take();

      exchange.memory().allocateResponseBuffer(SIZE_BYTES);
      exchange.memory().replaceLastBuffer(lease);
      var partition = new FetchResponseBuilder.Partition().setRecords(lease.region()).build();
      var topic = new FetchResponseBuilder.Topic().setPartitions(List.of(partition)).build();
      exchange.sendResponse(new FetchResponseBuilder().setResponses(List.of(topic)).build());

      if (isValid) {
        Records records = received.join().responses().getFirst().partitions().getFirst().records();
        assertThat(records.toBuffer()).isEqualTo(ByteBuffer.wrap(content));
      } else {
        assertThatThrownBy(received::join).hasCauseInstanceOf(ConnectionException.class);
      }
      assertThat(lease.released().await(TestNode.TIMEOUT_MS, MILLISECONDS)).isTrue();
    }
  }
}
