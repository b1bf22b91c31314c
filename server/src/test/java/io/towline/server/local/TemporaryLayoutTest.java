package io.towline.server.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class TemporaryLayoutTest {
  private static final InetAddress HOST = InetAddress.ofLiteral(ClusterLayout.HOST);

  @Test
  void reservesEveryPortWhileItsNodeIsStopped() throws IOException {
    try (var temporary = TemporaryLayout.create("towline-test-", 3, 3)) {
      ClusterLayout layout = temporary.getLayout();
      Files.delete(layout.directory());
      for (int index = 0; index < layout.getPortCount(); index++) {
        int port = layout.basePort() + index;
        new ServerSocket(port, 1, HOST).close();
        try (var outgoing = new Socket()) {
          assertThatThrownBy(() -> outgoing.bind(new InetSocketAddress(HOST, port)))
              .isInstanceOf(BindException.class);
        }
        // Peers detect a stopped node by a refused connection.
        assertThatThrownBy(() -> new Socket(HOST, port).close())
            .isInstanceOf(ConnectException.class);
      }
      assertThatThrownBy(() -> new TemporaryLayout(layout).close())
          .isInstanceOf(BindException.class);
    }
  }
}
