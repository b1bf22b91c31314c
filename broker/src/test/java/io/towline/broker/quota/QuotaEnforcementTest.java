package io.towline.broker.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.PortReservation;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.QuotaEntity;
import io.towline.network.Authorizer;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The quotas of a broker's listeners, on real sockets. */
@Timeout(60)
class QuotaEnforcementTest {
  private static final String HOST = PortReservation.HOST;

  @AutoClose private final PortReservation saslPort = new PortReservation();
  @AutoClose private final PortReservation clientPort = new PortReservation();
  @AutoClose private final PortReservation interBrokerPort = new PortReservation();

  @Test
  void chargesNoAccountBeforeTheLogin() throws IOException {
    try (var broker = new QuotaServer(Map.of(), "request_percentage", 1)) {
      assertThat(isServed(saslPort)).isTrue();
      assertThat(broker.quotas.getStatus().activeAccounts()).isEmpty();

      assertThat(isServed(clientPort)).isTrue();
      assertThat(broker.quotas.getStatus().activeAccounts()).hasSize(1);
    }
  }

  @Test
  void servesTheInterBrokerListenerBeyondTheConnectionRate() throws IOException {
    try (var broker =
        new QuotaServer(Map.of("max.connection.creation.rate", "1"), "producer_byte_rate", 1)) {
      for (int index = 0; index < 30; index++) {
        assertThat(isServed(interBrokerPort)).isTrue();
      }

      assertThat(broker.quotas.getStatus().throttleCounts())
          .containsEntry("connection_creation_rate", 0L);
    }
  }

  /** Returns whether ApiVersions gets a response on a new connection. */
  private static boolean isServed(PortReservation port) throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral(HOST), port.getPort())) {
      socket.getOutputStream().write(HexFormat.of().parseHex("0000000a0012000000000007ffff"));
      return socket.getInputStream().read() >= 0;
    }
  }

  /** A started server with one default user quota. */
  private final class QuotaServer implements AutoCloseable {
    final Network network;
    final ClientQuotas quotas;

    QuotaServer(Map<String, String> settings, String quotaKey, double rate) {
      Config config =
          new Config(
                  "node.properties",
                  Map.of(
                      "process.roles", "broker",
                      "listeners",
                          "SASL://%1$s:%2$d,CLIENT://%1$s:%3$d,INTERNAL://%1$s:%4$d"
                              .formatted(
                                  HOST,
                                  saslPort.getPort(),
                                  clientPort.getPort(),
                                  interBrokerPort.getPort()),
                      "listener.security.protocol.map",
                          "SASL:SASL_PLAINTEXT,CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT",
                      "sasl.enabled.mechanisms", "SCRAM-SHA-256",
                      "inter.broker.listener.name", "INTERNAL",
                      "controller.listener.names", "CONTROLLER"))
              .withOverrides(settings);
      MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
      builder.replay(
          new ClientQuotaRecord(
              List.of(new QuotaEntityPart(QuotaEntity.USER, null)), quotaKey, rate, false));
      MetadataImage image = builder.build();
      network = new NettyNetwork(config);
      Server server = network.createServer(NodeSettings.Role.BROKER, Authorizer.DISABLED);
      quotas = new ClientQuotas(config, server, () -> image);
      quotas.register(
          ApiVersionsRequest.class,
          exchange -> exchange.sendResponse(new ApiVersionsResponseBuilder().build()));
      server.start();
    }

    @Override
    public void close() {
      network.close();
    }
  }
}
