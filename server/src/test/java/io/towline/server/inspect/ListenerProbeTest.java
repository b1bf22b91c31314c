package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListenerProbeTest {
  @Test
  void routerThatOnlyAcceptsConnectionsIsNoListeningBroker() throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    try (var router = new ServerSocket(0, 50, address)) {
      List<RegisteredEndpoint> endpoints =
          Arrays.stream(SecurityProtocol.values())
              .map(protocol ->
                  new RegisteredEndpoint(
                      protocol.name(),
                      address.getHostAddress(),
                      router.getLocalPort(),
                      protocol.id()))
              .toList();
      var broker =
          new Broker(
              1, 0, Uuid.ZERO, endpoints, List.of(), null, false, false, false, List.of(), null, 0);

      assertThat(ListenerProbe.listListeningIds(List.of(broker))).isEmpty();
    }
  }
}
