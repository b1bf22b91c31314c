package io.towline.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.PortReservation;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Authorizer;
import io.towline.network.ConnectionException;
import io.towline.network.Exchange;
import io.towline.network.Server;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.ApiKey;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.client.MetadataResponse;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LiveBrokerGateTest {
  private static final String HOST = PortReservation.HOST;
  private static final int TIMEOUT_MS = 30_000;

  @AutoClose private final PortReservation reservation = new PortReservation();

  @Test
  void answersOnlyOnceABrokerIsUnfenced() throws IOException {
    var readCount = new AtomicInteger();

    assertThat(
            requestMetadata(() -> createImage(/* isFenced= */ readCount.incrementAndGet() < 5))
                .controllerId())
        .isOne();
  }

  @Test
  void disconnectsWhileEveryBrokerStaysFenced() {
    assertThatThrownBy(() -> requestMetadata(() -> createImage(/* isFenced= */ true)))
        .hasCauseInstanceOf(ConnectionException.class);
  }

  private MetadataResponse requestMetadata(Supplier<MetadataImage> images) throws IOException {
    int port = reservation.getPort();
    var config =
        new Config(
            "node.properties",
            Map.of(
                "process.roles",
                "broker",
                "listeners",
                "PLAINTEXT://%s:%d".formatted(HOST, port),
                "controller.listener.names",
                "CONTROLLER"));
    try (var network = new NettyNetwork(config)) {
      Server server = network.createServer(NodeSettings.Role.BROKER, Authorizer.DISABLED);
      var versions =
          List.of(new ApiVersionsResponse.ApiVersion(ApiKey.METADATA.id(), (short) 1, (short) 1));
      server.register(
          ApiVersionsRequest.class,
          exchange ->
              exchange.sendResponse(new ApiVersionsResponseBuilder().setApiKeys(versions).build()));
      server.register(
          MetadataRequest.class,
          exchange ->
              new LiveBrokerGate(images)
                  .runWhenOpen(exchange, () -> sendAdminBroker(exchange, images.get())));
      server.start();
      return network
          .createClient(NodeSettings.Role.BROKER, "test")
          .createSender(HOST, port)
          .send(new MetadataRequestBuilder().build(), TIMEOUT_MS)
          .join();
    }
  }

  private static void sendAdminBroker(
      Exchange<MetadataRequest, MetadataResponse> exchange, MetadataImage image) {
    exchange.sendResponse(
        new MetadataResponseBuilder()
            .setControllerId(new ClusterView(image, "PLAINTEXT").selectAdminBroker(1))
            .build());
  }

  private static MetadataImage createImage(boolean isFenced) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setFenced(isFenced)
            .setEndPoints(List.of(new RegisteredEndpoint("PLAINTEXT", HOST, 9092, (short) 0)))
            .build());
    return builder.build();
  }
}
