package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceRequestBuilder;
import io.towline.protocol.message.data.ProduceResponseBuilder;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
final class TrafficClassTest {
  private static final BrokerHeartbeatRequest HEARTBEAT =
      new BrokerHeartbeatRequestBuilder().build();

  private final List<String> threadNames = new CopyOnWriteArrayList<>();
  private final List<Integer> allowancesBytes = new CopyOnWriteArrayList<>();

  /** N-362: a response counted only once its event loop had encoded it. */
  @Test
  void countsAResponseThatWaitsForItsEventLoopAndRefusesOneAboveTheLimit() throws Exception {
    var group = new ListGroupsResponse.Group("group", "consumer", "Empty", "classic");
    var response = new ListGroupsResponse(0, (short) 0, Collections.nCopies(1_000, group));
    try (var node = new TestNode(Map.of())) {
      var exchanges = node.collectExchanges(ListGroupsRequest.class);
      node.start();
      MemoryPool pool = node.network.resources().getPool(MemoryOwner.CLIENT_TRAFFIC);
      for (boolean fits : List.of(true, false)) {
        try (var client = new RawClient(node.port)) {
          client.write(RawClient.encode(new ListGroupsRequest(List.of(), List.of()), 4, 0));
          var exchange = exchanges.take();
          pool.setLimitBytes(fits ? 1_000_000 : 100_000);
          var resumption = new CompletableFuture<Boolean>();
          exchange.eventLoop().execute(resumption::join);
          try {
            exchange.sendResponse(response);
            assertThat(pool.getUsedBytes() > 100_000).isEqualTo(fits);
          } finally {
            resumption.complete(true);
          }
          assertThat(client.isClosedByServer()).isEqualTo(!fits);
        }
        while (pool.getUsedBytes() > 0) {
          Thread.sleep(1);
        }
      }
    }
  }

  /** N-541: the entries that all topics share were counted once for each topic. */
  @Test
  void sendsSharedConfigEntriesWhoseEncodingFitsInTheLimit() throws Exception {
    var entry =
        new DescribeConfigsResponse.Entry(
            "name", "1", false, (byte) 5, false, List.of(), (byte) 0, null);
    var result =
        new DescribeConfigsResponse.Result(
            (short) 0, "", (byte) 2, "topic", Collections.nCopies(30, entry));
    try (var node = new TestNode(Map.of())) {
      var exchanges = node.collectExchanges(DescribeConfigsRequest.class);
      node.start();
      node.network.resources().getPool(MemoryOwner.CLIENT_TRAFFIC).setLimitBytes(2_000_000);
      try (var client = new RawClient(node.port)) {
        client.write(RawClient.encode(new DescribeConfigsRequest(List.of(), false, false), 4, 0));

        exchanges
            .take()
            .sendResponse(new DescribeConfigsResponse(0, Collections.nCopies(1_000, result)));

        assertThat(client.isClosedByServer()).isFalse();
      }
    }
  }

  /** N-1142: the encoding on the shared event loop stayed reserved during the second one. */
  @Test
  void reservesAResponseOnceIfItMovesToABulkEventLoop() throws Exception {
    int bodyBytes = 2_000_000;
    try (var node = new TestNode(Map.of())) {
      var exchanges = node.collectExchanges(MetadataRequest.class);
      node.start();
      node.network.resources().getPool(MemoryOwner.CLIENT_TRAFFIC).setLimitBytes(3_000_000);
      try (var client = new RawClient(node.port)) {
        client.write(RawClient.encode(createMetadataRequest(1), 1, 0));

        exchanges.take().sendEncodedResponse(Unpooled.wrappedBuffer(new byte[bodyBytes]));

        assertThat(client.readFrame().remaining()).isEqualTo(Integer.BYTES + bodyBytes);
      }
    }
  }

  @Test
  void givesANodeItsOwnEventLoopAndMemory() throws Exception {
    try (var node = startNode(new TestNode(Map.of()));
        var broker = new RawClient(node.port);
        var client = new RawClient(node.port)) {
      broker.send(HEARTBEAT, 1);
      MemoryPool clientPool = node.network.resources().getPool(MemoryOwner.CLIENT_TRAFFIC);
      clientPool.forceReserve(clientPool.getLimitBytes());

      broker.send(HEARTBEAT, 1);
      assertThat(allowancesBytes.getLast()).isEqualTo(allowancesBytes.getFirst());
      broker.send(
          new BrokerHeartbeatRequestBuilder()
              .setOfflineLogDirs(Collections.nCopies(100, Uuid.ZERO))
              .build(),
          1);
      assertThat(threadNames.getLast()).startsWith("cluster-");
      client.write(RawClient.encode(createMetadataRequest(100), 1, 0));
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void refusesALargeClusterRequestBeforeWaitingOnesLeaveNoMemoryForResponses() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var exchanges = node.collectExchanges(BrokerHeartbeatRequest.class);
      byte[] largeRequest =
          RawClient.encode(
              new BrokerHeartbeatRequestBuilder()
                  .setOfflineLogDirs(Collections.nCopies(1_000, Uuid.ZERO))
                  .build(),
              1,
              0);
      try (var waiting = new RawClient(node.start().port);
          var large = new RawClient(node.port);
          var small = new RawClient(node.port)) {
        waiting.write(largeRequest);
        var memory = exchanges.take().memory();
        memory.reserve(memory.getLimitBytes() / 5 * 4);

        large.write(largeRequest);
        small.write(RawClient.encode(HEARTBEAT, 1, 0));

        assertThat(exchanges.take().request().offlineLogDirs()).isEmpty();
        assertThat(large.isClosedByServer()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void sendsAndReleasesPooledRecords(PooledTransfer.CloseTime closeTime) throws Exception {
    try (var node = new TestNode(Map.of())) {
      PooledTransfer.verifyTransfer(node, closeTime);
    }
  }

  @Test
  void keepsAnUnauthorizedHeartbeatAmongTheClients() throws Exception {
    try (var node =
            startNode(new TestNode(Map.of(), CredentialStore.EMPTY, (_, _, _, _, _) -> false));
        var client = new RawClient(node.port)) {
      client.send(HEARTBEAT, 1);
      client.send(HEARTBEAT, 1);
      assertThat(threadNames.getLast()).startsWith("network-");
    }
  }

  @Test
  void handlesALargeRequestOnABulkLoopAndThenReturns() throws Exception {
    try (var node = startNode(new TestNode(Map.of()));
        var client = new RawClient(node.port)) {
      client.send(createMetadataRequest(10_000), 1);
      assertThat(threadNames).singleElement().asString().startsWith("bulk-");
      for (int index = 0; index < 10; index++) {
        client.send(createMetadataRequest(1), 1);
      }
      assertThat(threadNames.getLast()).startsWith("network-");
    }
  }

  @Test
  void keepsTheOrderOfPipelinedProducesThatMoveToBulkLoops() throws Exception {
    var handledIds = new CopyOnWriteArrayList<Integer>();
    List<Integer> ids = IntStream.range(0, 1000).boxed().toList();
    try (var node = new TestNode(Map.of())) {
      node.server.register(
          ProduceRequest.class,
          exchange -> {
            Runnable handler =
                () -> {
                  handledIds.add(exchange.correlationId());
                  Thread.startVirtualThread(
                      () -> exchange.sendResponse(new ProduceResponseBuilder().build()));
                };
            if (exchange.correlationId() % 23 == 5) {
              exchange.continueOnBulkLoop(handler);
            } else {
              handler.run();
            }
          });
      try (var client = new RawClient(node.start().port)) {
        client.write(
            ids.stream()
                .map(id -> RawClient.encode(new ProduceRequestBuilder().build(), 9, id))
                .toArray(byte[][]::new));
        for (int id : ids) {
          assertThat(client.readFrame().getInt()).isEqualTo(id);
        }
        assertThat(handledIds).isEqualTo(ids);
      }
    }
  }

  @Test
  void evictsTheIdlestClientOfTheAddressWithMostConnections() {
    var budget = new ResourceBudget(1 << 30, 1 << 30, 10);
    var slots = new ConnectionSlots(budget);
    var evictedNames = new ArrayList<String>();
    InetAddress frequent = InetAddress.ofLiteral("127.0.0.2");
    assertThat(budget.getClientDescriptorCount()).isEqualTo(5);
    slots.addConnection(InetAddress.getLoopbackAddress(), () -> evictedNames.add("other address"));
    slots.addConnection(frequent, () -> evictedNames.add("node")).setClusterTraffic(true);
    ConnectionSlots.Slot active = slots.addConnection(frequent, () -> evictedNames.add("active"));
    slots.addConnection(frequent, () -> evictedNames.add("idle"));
    slots.addConnection(frequent, () -> evictedNames.add("recent"));
    active.recordActivity();
    slots.addConnection(frequent, () -> evictedNames.add("new"));
    assertThat(evictedNames).containsExactly("idle");
  }

  private TestNode startNode(TestNode node) {
    node.server.register(
        BrokerHeartbeatRequest.class,
        exchange -> {
          threadNames.add(Thread.currentThread().getName());
          allowancesBytes.add(exchange.memory().getResponseAllowanceBytes());
          exchange.sendResponse(new BrokerHeartbeatResponseBuilder().build());
        });
    node.server.register(
        MetadataRequest.class,
        exchange -> {
          threadNames.add(Thread.currentThread().getName());
          exchange.sendResponse(new MetadataResponseBuilder().build());
        });
    return node.start();
  }

  private static MetadataRequest createMetadataRequest(int topicCount) {
    return new MetadataRequestBuilder()
        .setTopics(Collections.nCopies(topicCount, new MetadataRequest.Topic(Uuid.ZERO, "")))
        .build();
  }
}
