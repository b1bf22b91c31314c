package io.towline.raft.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.towline.network.Client;
import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PeerConnectionsTest {
  private final List<String> events = new ArrayList<>();
  private final CompletableFuture<Response> response = new CompletableFuture<>();

  @Test
  void keepsOneConnectionForEachEndpointOfANode() {
    var peers =
        new PeerConnections(_ -> new RecordingClient(), new RaftThread(null, null, () -> {}));

    for (String host : List.of("advertised", "configured", "advertised", "configured")) {
      peers.send(
          new OutboundRequest(
              0,
              1,
              new RaftEndpoint("CONTROLLER", host, 9093),
              OutboundRequest.Lane.FETCH,
              QuorumRequests.DESCRIBE_QUORUM,
              2000));
    }

    assertThat(events).containsExactly("open advertised", "open configured");
  }

  @Test
  void closesOnlyObsoleteConnections() {
    var peers =
        new PeerConnections(_ -> new RecordingClient(), new RaftThread(null, null, () -> {}));
    for (String host : List.of("former", "current")) {
      var endpoint = new RaftEndpoint("INTERNAL", host, 9092);
      peers.send(
          new OutboundRequest(
              0,
              host.length(),
              endpoint,
              OutboundRequest.Lane.FETCH,
              QuorumRequests.DESCRIBE_QUORUM,
              2000));
    }

    peers.closePeers(endpoint -> endpoint.host().equals("former"));

    assertThat(events).containsExactly("open former", "open current", "close former");
  }

  @Test
  void reconnectsIfAFollowerAnswersAtTheAddressOfItsLeader() {
    var peers =
        new PeerConnections(
            _ -> new RecordingClient(),
            new RaftThread(new EmbeddedChannel().eventLoop(), null, () -> {}));
    FetchResponse.Partition partition =
        new FetchResponseBuilder.Partition()
            .setErrorCode(ErrorCode.NOT_LEADER_OR_FOLLOWER.code())
            .setCurrentLeader(new FetchResponse.CurrentLeader(1, 7))
            .build();
    peers.send(
        new OutboundRequest(
            0,
            1,
            new RaftEndpoint("CONTROLLER", "leader", 9093),
            OutboundRequest.Lane.FETCH,
            new FetchRequestBuilder().build(),
            2000));

    response.complete(
        new FetchResponse(
            0,
            (short) 0,
            0,
            List.of(new FetchResponse.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition))),
            List.of()));

    assertThat(events).containsExactly("open leader", "open leader", "close leader");
  }

  /** Records the life cycle of its senders, which all get {@link #response}. */
  private final class RecordingClient implements Client {
    @Override
    public Client withBoundedResponses() {
      return this;
    }

    @Override
    public Client withUnadvertisedApis(Set<ApiKey> apis) {
      return this;
    }

    @Override
    public RequestSender createSender(
        String host, int port, EventLoop eventLoop, Consumer<ConnectionException> listener) {
      return createSender(host, port);
    }

    @Override
    public RequestSender createSender(String host, int port) {
      events.add("open " + host);
      return new RequestSender() {
        @Override
        public <R extends Response> CompletableFuture<R> send(
            Request<R> request, VersionRange versions, int timeoutMs) {
          return response.thenApply(Api.forRequest(request).responseCodec().type()::cast);
        }

        @Override
        public void close() {
          events.add("close " + host);
        }
      };
    }
  }
}
