package io.towline.broker.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.broker.replication.Peers;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class PeerClientTest {
  /** A peer whose connection setup never completes. */
  private static final class ConnectingPeer implements Peers, RequestSender {
    final ScriptedLink link = new ScriptedLink();
    BooleanSupplier isRequestCancelled = () -> false;

    @Override
    public Scheduler getScheduler(int brokerId) {
      return link;
    }

    @Override
    public RequestSender connect(Broker broker) {
      return this;
    }

    @Override
    public <R extends Response> CompletableFuture<R> send(
        Request<R> request, VersionRange versions, int timeoutMs) {
      return new CompletableFuture<>();
    }

    @Override
    public <R extends Response> CompletableFuture<R> sendUnlessCancelled(
        Request<R> request, VersionRange versions, int timeoutMs, BooleanSupplier isCancelled) {
      isRequestCancelled = isCancelled;
      return send(request, versions, timeoutMs);
    }

    @Override
    public void close() {}
  }

  @Test
  void propagatesTheCancellationOfOneEntryToItsRequest() {
    var builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(2).build());
    MetadataImage image = builder.build();
    var peer = new ConnectingPeer();
    var client =
        new PeerClient<ApiVersionsRequest, ApiVersionsResponse>(
            peer, () -> image, List::getFirst, VersionRange.ALL, 30_000);
    var _ = client.sendEntry(2, ApiVersionsRequest.DEFAULT);
    var response = client.sendEntry(2, ApiVersionsRequest.DEFAULT);
    peer.link.advanceTime(1);
    assertThat(peer.isRequestCancelled.getAsBoolean()).isFalse();

    response.cancel(false);

    assertThat(peer.isRequestCancelled.getAsBoolean()).isTrue();
  }
}
