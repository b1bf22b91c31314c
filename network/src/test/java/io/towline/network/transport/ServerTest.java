package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.towline.config.ConfigException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.Exchange;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeClusterRequestBuilder;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceRequestBuilder;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.data.ProduceResponseBuilder;
import io.towline.protocol.message.group.JoinGroupRequest;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.LeaveGroupResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class ServerTest {
  private static final ProduceRequest PRODUCE = new ProduceRequestBuilder().build();
  private static final ProduceResponse PRODUCED = new ProduceResponseBuilder().build();
  private static final DescribeClusterRequest DESCRIBE =
      new DescribeClusterRequestBuilder().build();

  @Test
  void handlesPipelinedProducesTogetherAndAnswersInOrder() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      try (var client = new RawClient(node.start().port)) {
        client.write(
            RawClient.encode(PRODUCE, 9, 1),
            RawClient.encode(PRODUCE, 9, 2),
            RawClient.encode(PRODUCE, 9, 3),
            RawClient.encode(DESCRIBE, 0, 4));
        var first = produces.take();
        var second = produces.take();
        produces.take().sendResponse(PRODUCED);
        second.sendNoResponse();
        assertThat(node.network.getStatus().countRequestsByApi())
            .containsEntry(ApiKey.DESCRIBE_CLUSTER, 0L);
        first.sendResponse(PRODUCED);
        assertThat(
                List.of(
                    client.readFrame().getInt(),
                    client.readFrame().getInt(),
                    client.readFrame().getInt()))
            .containsExactly(1, 3, 4);
      }
    }
  }

  @Test
  void handlesALeaveWhileItsJoinWaits() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var joins = node.collectExchanges(JoinGroupRequest.class);
      var leaves = node.collectExchanges(LeaveGroupRequest.class);
      try (var client = new RawClient(node.start().port)) {
        client.write(
            RawClient.encode(
                new JoinGroupRequest("group", 1, 1, "member", null, "consumer", List.of(), null),
                5,
                1),
            RawClient.encode(new LeaveGroupRequest("group", "member", List.of()), 1, 2));
        var join = joins.take();
        var leave = leaves.poll(30, TimeUnit.SECONDS);
        assertThat(leave).isNotNull();
        leave.sendResponse(new LeaveGroupResponse(0, ErrorCode.NONE.code(), List.of()));
        join.sendResponse(JoinGroupResponse.ofError(ErrorCode.UNKNOWN_MEMBER_ID, "member"));
        assertThat(List.of(client.readFrame().getInt(), client.readFrame().getInt()))
            .containsExactly(1, 2);
      }
    }
  }

  @Test
  void countsTheRequestsBeforeAndBehindTheCurrentOne() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var leaves = node.collectExchanges(LeaveGroupRequest.class);
      var request = new LeaveGroupRequest("group", "member", List.of());
      try (var client = new RawClient(node.start().port)) {
        client.write(RawClient.encode(request, 1, 1));
        var first = leaves.take();
        var connection = first.connection();
        Callable<List<Long>> query =
            () -> List.of(connection.getRequestIndex(), (long) connection.getWaitingRequestCount());
        assertThat(first.eventLoop().submit(query).get()).containsExactly(0L, 0L);

        client.write(RawClient.encode(request, 1, 2));
        while (first.eventLoop().submit(query).get().getLast() == 0) {
          Thread.sleep(1);
        }
        assertThat(first.eventLoop().submit(query).get()).containsExactly(0L, 1L);

        first.sendResponse(new LeaveGroupResponse(0, ErrorCode.NONE.code(), List.of()));
        assertThat(leaves.take().eventLoop().submit(query).get()).containsExactly(1L, 0L);
      }
    }
  }

  @Test
  void tellsAHandlerThatAnotherRequestWaits() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      try (var client = new RawClient(node.start().port)) {
        client.write(RawClient.encode(PRODUCE, 9, 1));
        var first = produces.take();
        first
            .eventLoop()
            .submit(
                () -> first.connection().setNextRequestListener(() -> first.sendResponse(PRODUCED)))
            .sync();
        client.write(RawClient.encode(DESCRIBE, 0, 2));
        assertThat(client.readFrame().getInt()).isEqualTo(1);
        assertThat(client.readFrame().getInt()).isEqualTo(2);
      }
    }
  }

  @Test
  void holdsProducesBeyondThePipelineLimit() throws Exception {
    try (var node = new TestNode(Map.of("towline.network.max.pipelined.requests", "2"))) {
      var produces = node.collectExchanges(ProduceRequest.class);
      try (var client = new RawClient(node.start().port)) {
        client.write(
            RawClient.encode(PRODUCE, 9, 1),
            RawClient.encode(PRODUCE, 9, 2),
            RawClient.encode(PRODUCE, 9, 3));
        var first = produces.take();
        produces.take().eventLoop().submit(() -> {}).sync();
        assertThat(produces).isEmpty();
        first.sendResponse(PRODUCED);
        assertThat(produces.take().correlationId()).isEqualTo(3);
      }
    }
  }

  @Test
  void boundsTheUnansweredRequestsOfAllConnectionsTogether() throws Exception {
    var partition =
        new ProduceRequest.Partition(0, new Records.Memory(ByteBuffer.allocate(30_000)));
    ProduceRequest large =
        new ProduceRequestBuilder()
            .setTopicData(List.of(new ProduceRequest.Topic("", Uuid.ZERO, List.of(partition))))
            .build();
    try (var node = new TestNode(Map.of("towline.network.request.memory.bytes", "40000"))) {
      var produces = node.collectExchanges(ProduceRequest.class);
      try (var first = new RawClient(node.start().port);
          var second = new RawClient(node.port);
          var small = new RawClient(node.port)) {
        first.write(RawClient.encode(large, 9, 1), RawClient.encode(PRODUCE, 9, 2));
        var unanswered = produces.take();
        second.write(RawClient.encode(large, 9, 3));
        assertThat(second.isClosedByServer()).isTrue();
        assertThat(small.send(DESCRIBE, 0).errorCode()).isZero();
        assertThat(produces).as("pipelined above half of the budget").isEmpty();

        unanswered.sendResponse(PRODUCED);
        assertThat(produces.take().correlationId()).isEqualTo(2);
        small.write(RawClient.encode(large, 9, 4));
        assertThat(produces.take().correlationId()).isEqualTo(4);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ffffffff", // A negative size.
        "7fffffff", // A size above the limit.
        "00000000", // No header.
        "0000000a7fff000000000001ffff", // An unknown API.
        "0000000b003c006300000001ffff00", // An unknown version.
        "0000000b003c000000000001ffff00" // No body.
      })
  void closesOnlyTheConnectionOfAMalformedRequest(String hex) throws Exception {
    try (var node = new TestNode(Map.of()).start();
        var healthy = new RawClient(node.port);
        var broken = new RawClient(node.port)) {
      broken.write(HexFormat.of().parseHex(hex));
      assertThat(broken.isClosedByServer()).isTrue();
      assertThat(healthy.send(DESCRIBE, 2).clusterId()).isEqualTo("User:ANONYMOUS");
      assertThat(node.network.getStatus().malformedRequestCount()).isEqualTo(1);
    }
  }

  @Test
  void refusesASmallRequestThatWouldDecodeToMillionsOfObjects() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var requests = node.collectExchanges(MetadataRequest.class);
      try (var client = new RawClient(node.start().port)) {
        var topics = Collections.nCopies(500_001, new MetadataRequest.Topic(Uuid.ZERO, ""));
        client.write(
            RawClient.encode(new MetadataRequestBuilder().setTopics(topics).build(), 1, 0));
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(requests).isEmpty();
      }
    }
  }

  @Test
  void answersATooNewApiVersionsInVersionZero() throws Exception { // franz-go#1011
    try (var node = new TestNode(Map.of()).start();
        var client = new RawClient(node.port)) {
      client.write(HexFormat.of().parseHex("0000000c0012006300000007ffff0055"));
      assertThat(HexFormat.of().formatHex(client.readFrame().array()))
          .isEqualTo("00000007" + "0023" + "00000001" + "001200000005");
      assertThat(client.send(ApiVersionsRequest.DEFAULT, 5).errorCode()).isZero();
    }
  }

  @Test
  void closesTheConnectionWhenAHandlerThrows() throws Exception {
    try (var node = new TestNode(Map.of())) {
      node.server.register(
          ProduceRequest.class,
          _ -> {
            throw new IllegalStateException("expected by the test");
          });
      RequestSender sender = node.start().createSender();
      assertThat(TestNode.getFailure(sender.send(PRODUCE, TestNode.TIMEOUT_MS)).getReason())
          .isEqualTo(Reason.RESET);
      assertThat(TestNode.getPrincipal(sender)).isEqualTo("User:ANONYMOUS");
    }
  }

  @Test
  void sendsAFileRegionAndLeavesTheFileOpen(@TempDir Path directory) throws Exception {
    try (var node = new TestNode(Map.of())) {
      FileTransfer.verifyTransfer(node, directory);
    }
  }

  @Test
  void stopsHandlingRequestsOfAClientThatDoesNotRead() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var requests = node.collectExchanges(MetadataRequest.class);
      byte[] request = RawClient.encode(new MetadataRequestBuilder().build(), 1, 0);
      ByteBuf body = Unpooled.directBuffer().writeZero(64 << 20);
      var written = new CountDownLatch(1);
      try (var client = new RawClient(node.start().port)) {
        client.write(request, request);
        var first = requests.take();
        first.setWriteListener(written::countDown);
        first.sendEncodedResponse(body);
        first.eventLoop().submit(() -> {}).sync();
        first.eventLoop().submit(() -> {}).sync();
        assertThat(requests).isEmpty();
        assertThat(written.getCount()).isEqualTo(1);
        client.readFrame();
        written.await();
        assertThat(requests.take()).isNotNull();
        assertThat(body.refCnt()).isZero();
      }
    }
  }

  @Test
  void sendsAResponseWhoseTaggedFieldsCrossChunkBoundaries() throws Exception {
    List<ProduceResponse.Partition> partitions =
        IntStream.range(0, 100_000)
            .mapToObj(index ->
                new ProduceResponse.Partition(
                    index,
                    (short) 0,
                    index,
                    -1,
                    0,
                    List.of(),
                    "e".repeat(index % 7),
                    new ProduceResponse.CurrentLeader(index, 1)))
            .toList();
    var expected =
        new ProduceResponse(
            List.of(new ProduceResponse.Topic("orders", Uuid.ZERO, partitions)),
            0,
            Collections.nCopies(20_000, new ProduceResponse.NodeEndpoint(1, "host", 9092, null)));
    try (var node = new TestNode(Map.of())) {
      node.server.register(ProduceRequest.class, exchange -> exchange.sendResponse(expected));
      try (var client = new RawClient(node.start().port)) {
        assertThat(client.send(PRODUCE, 12)).isEqualTo(expected);
      }
    }
  }

  @Test
  void releasesAResponseWhoseConnectionHasClosed() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var produces = node.collectExchanges(ProduceRequest.class);
      var closed = new CountDownLatch(1);
      Exchange<ProduceRequest, ProduceResponse> exchange;
      try (var client = new RawClient(node.start().port)) {
        client.write(RawClient.encode(PRODUCE, 9, 1));
        exchange = produces.take();
        exchange.connection().addCloseListener(closed::countDown);
      }
      closed.await();
      var written = new CountDownLatch(1);
      ByteBuf body = Unpooled.buffer().writeInt(0);
      exchange.setWriteListener(written::countDown);
      exchange.sendEncodedResponse(body);
      written.await();
      assertThat(body.refCnt()).isZero();
    }
  }

  @Test
  void movesAConnectionBetweenEventLoopsWithoutLosingRequests() throws Exception {
    try (var node = new TestNode(Map.of())) {
      List<EventLoop> loops =
          List.of(
              node.network.createEventLoops("first", 1).next(),
              node.network.createEventLoops("second", 1).next());
      var threadNames = new CopyOnWriteArrayList<String>();
      node.server.register(
          MetadataRequest.class,
          exchange -> {
            threadNames.add(Thread.currentThread().getName());
            exchange.connection().moveTo(loops.get(threadNames.size() % 2));
            exchange.sendResponse(new MetadataResponseBuilder().build());
          });
      RequestSender sender = node.start().createSender();
      IntStream.range(0, 500)
          .mapToObj(_ -> sender.send(new MetadataRequestBuilder().build(), TestNode.TIMEOUT_MS))
          .toList()
          .forEach(CompletableFuture::join);
      for (int index = 0; index < 100; index++) {
        sender.send(new MetadataRequestBuilder().build(), TestNode.TIMEOUT_MS).join();
      }
      assertThat(threadNames.subList(1, 600))
          .isEqualTo(
              IntStream.range(1, 600)
                  .mapToObj(index -> index % 2 == 0 ? "first-0" : "second-0")
                  .toList());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max.connections",
        "max.connections.per.ip",
        "listener.name.controller.max.connections"
      })
  void rejectsConnectionsBeyondALimit(String key) throws Exception {
    try (var node = new TestNode(Map.of(key, "1")).start();
        var admitted = new RawClient(node.port)) {
      admitted.send(DESCRIBE, 2);
      try (var rejected = new RawClient(node.port)) {
        assertThat(rejected.isClosedByServer()).isTrue();
      }
      assertThat(admitted.send(DESCRIBE, 2).errorCode()).isZero();
      assertThat(node.network.getStatus().rejectedConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void closesAnIdleConnectionButNotOneThatAwaitsAResponse() throws Exception {
    try (var node = new TestNode(Map.of("connections.max.idle.ms", "1000"))) {
      var produces = node.collectExchanges(ProduceRequest.class);
      try (var waiting = new RawClient(node.start().port)) {
        waiting.write(RawClient.encode(PRODUCE, 9, 1));
        var exchange = produces.take();
        try (var idle = new RawClient(node.port)) {
          assertThat(idle.isClosedByServer()).isTrue();
        }
        exchange.sendResponse(PRODUCED);
        assertThat(waiting.readFrame().getInt()).isEqualTo(1);
      }
    }
  }

  @Test
  void namesTheListenerThatCannotBeBound() {
    try (var first = new TestNode(Map.of()).start();
        var second = new TestNode(Map.of("listeners", "CONTROLLER://127.0.0.1:" + first.port))) {
      assertThatThrownBy(second::start)
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("cannot bind CONTROLLER://127.0.0.1:" + first.port);
    }
  }
}
