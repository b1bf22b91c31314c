package io.towline.broker.quota;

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
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** A started server with one default user quota. */
final class QuotaServer implements AutoCloseable {
  private static final String HOST = PortReservation.HOST;

  final PortReservation saslPort = new PortReservation();
  final PortReservation clientPort = new PortReservation();
  final PortReservation interBrokerPort = new PortReservation();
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
    quotas = new ClientQuotas(config, server, () -> image, null);
    quotas.register(
        ApiVersionsRequest.class,
        exchange -> exchange.sendResponse(new ApiVersionsResponseBuilder().build()));
    quotas.register(
        ProduceRequest.class,
        exchange -> exchange.sendResponse(new ProduceResponse(List.of(), 0, List.of())));
    server.start();
  }

  /** Returns whether ApiVersions gets a response on a new connection. */
  static boolean isServed(PortReservation port) throws IOException {
    return isServed(port, "0000000a0012000000000007ffff");
  }

  /** Returns whether the request {@code frameHex} gets a response on a new connection. */
  static boolean isServed(PortReservation port, String frameHex) throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral(HOST), port.getPort())) {
      socket.getOutputStream().write(HexFormat.of().parseHex(frameHex));
      return socket.getInputStream().read() >= 0;
    }
  }

  @Override
  public void close() throws IOException {
    network.close();
    saslPort.close();
    clientPort.close();
    interBrokerPort.close();
  }
}
