package io.towline.raft.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.towline.network.Client;
import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Endpoint;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PeerConnectionsTest {
  private final List<String> events = new ArrayList<>();

  @Test
  void keepsOneConnectionForEachEndpointOfANode() {
    var peers = new PeerConnections(new RecordingClient(), new RaftThread(null, null, () -> {}));

    for (String host : List.of("advertised", "configured", "advertised", "configured")) {
      peers.send(
          new OutboundRequest(
              0,
              1,
              new Endpoint("CONTROLLER", host, 9093),
              OutboundRequest.Lane.FETCH,
              QuorumRequests.DESCRIBE_QUORUM,
              2000));
    }

    assertThat(events).containsExactly("open advertised", "open configured");
  }

  /** Records the life cycle of its senders, which never get a response. */
  private final class RecordingClient implements Client {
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
          return new CompletableFuture<>();
        }

        @Override
        public void close() {
          events.add("close " + host);
        }
      };
    }
  }
}
