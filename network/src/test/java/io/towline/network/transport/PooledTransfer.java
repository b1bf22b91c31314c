package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.network.Exchange;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.ResponseBuffers;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Checks a response whose records are in {@link ResponseBuffers}, and that it releases them. */
final class PooledTransfer {
  /** When the server closes the connection. */
  enum CloseTime {
    NEVER,
    BEFORE_RESPONSE,
    DURING_RESPONSE
  }

  private PooledTransfer() {}

  static void verifyTransfer(TestNode node, CloseTime closeTime) throws Exception {
    byte[] content = new byte[24 << 20];
    new Random(1).nextBytes(content);
    MemoryPool pool = node.network.resources().getPool(MemoryOwner.CLUSTER_TRAFFIC);
    // Records that were counted twice would not fit.
    pool.setLimitBytes(32 << 20);
    var exchanges = node.collectExchanges(FetchRequest.class);
    CompletableFuture<FetchResponse> received =
        node.start().createSender().send(new FetchRequestBuilder().build(), TestNode.TIMEOUT_MS);
    Exchange<FetchRequest, FetchResponse> exchange = exchanges.take();
    var memory = (ConnectionMemory.Reservation) exchange.memory();
    FetchResponse response =
        createResponse(memory.allocateResponseBuffer(content.length).put(content).flip());
    ResponseBuffers buffers = memory.findBuffers();
    exchange
        .eventLoop()
        .submit(() -> {
          if (closeTime == CloseTime.BEFORE_RESPONSE) {
            exchange.connection().close();
          }
          assertThat(buffers.refCnt()).isOne();
          exchange.sendResponse(response);
          if (closeTime == CloseTime.DURING_RESPONSE) {
            exchange.connection().close();
          }
        })
        .get();
    if (closeTime == CloseTime.NEVER) {
      assertThat(
              received.join().responses().getFirst().partitions().getFirst().records().toBuffer())
          .isEqualTo(ByteBuffer.wrap(content));
    }
    for (int waitedMs = 0; buffers.refCnt() > 0 || pool.getUsedBytes() > 0; waitedMs++) {
      assertThat(waitedMs)
          .as("the wait with refCnt=%d, usedBytes=%d", buffers.refCnt(), pool.getUsedBytes())
          .isLessThan(TestNode.TIMEOUT_MS);
      Thread.sleep(1);
    }
  }

  private static FetchResponse createResponse(ByteBuffer records) {
    var partition =
        new FetchResponseBuilder.Partition().setRecords(new Records.Memory(records)).build();
    var topic = new FetchResponseBuilder.Topic().setPartitions(List.of(partition)).build();
    return new FetchResponseBuilder().setResponses(List.of(topic)).build();
  }
}
