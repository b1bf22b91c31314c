package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Random;
import java.util.function.Function;

/** Checks a response that carries a file region. */
final class FileTransfer {
  private FileTransfer() {}

  static void verifyTransfer(TestNode node, Path directory) throws IOException {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    try (var file = FileChannel.open(Files.write(directory.resolve("segment"), content))) {
      serveRecords(node, _ -> new Records.File(file, 7, content.length - 9));
      FetchResponse response =
          node.start()
              .createSender()
              .send(new FetchRequestBuilder().build(), TestNode.TIMEOUT_MS)
              .join();
      verifyRecords(response, ByteBuffer.wrap(content, 7, content.length - 9));
      assertThat(file.isOpen()).isTrue();
    }
  }

  /** Answers each Fetch with two partitions that both hold the result of {@code source}. */
  static void serveRecords(TestNode node, Function<FetchRequest, Records> source) {
    node.server.register(
        FetchRequest.class,
        exchange -> {
          var partition =
              new FetchResponseBuilder.Partition()
                  .setRecords(source.apply(exchange.request()))
                  .build();
          var topic =
              new FetchResponseBuilder.Topic().setPartitions(List.of(partition, partition)).build();
          exchange.sendResponse(new FetchResponseBuilder().setResponses(List.of(topic)).build());
        });
  }

  /** Checks a response of {@link #serveRecords}. */
  static void verifyRecords(FetchResponse response, ByteBuffer expected) {
    assertThat(response.responses().getFirst().partitions())
        .hasSize(2)
        .allSatisfy(received -> assertThat(received.records().toBuffer()).isEqualTo(expected));
  }
}
