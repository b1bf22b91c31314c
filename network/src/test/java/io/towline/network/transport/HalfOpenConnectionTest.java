package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.RequestSender;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceRequestBuilder;
import io.towline.protocol.message.data.ProduceResponseBuilder;
import java.io.DataInputStream;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** See journal/bugs/replication/R-1110-half-open-connection.md. */
@Timeout(60)
final class HalfOpenConnectionTest {
  private static final ProduceRequest PRODUCE =
      new ProduceRequestBuilder().setAcks((short) -1).build();

  /** The socket drops each packet with a lower TTL. This option needs no privilege. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", /* level= */ 0, /* optname= */ 21);

  @Test
  void failsARequestWhoseResetWasLost() throws Exception {
    try (var node = new TestNode(Map.of("socket.connection.setup.timeout.ms", "30000"));
        var server = new ServerSocket(node.port, 1, InetAddress.getLoopbackAddress())) {
      RequestSender sender = node.createSender();
      var response = sender.send(PRODUCE, TestNode.TIMEOUT_MS);
      EpollSocketChannel channel;
      try (Socket socket = server.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        input.skipNBytes(input.readInt());
        channel = getChannel(sender);
        // A retransmission would detect the loss too.
        while (channel.tcpInfo().unacked() > 0) {
          Thread.sleep(10);
        }
        channel.config().setOption(IP_MINTTL, 255);
        socket.setSoLinger(true, 0);
      }
      Thread.sleep(100);
      assertThat(response).isNotDone();
      channel.config().setOption(IP_MINTTL, 0);

      assertThat(TestNode.getFailure(response).getReason()).isEqualTo(Reason.RESET);
    }
  }

  @Test
  void keepsTheConnectionToASlowPeerAndStopsProbingAtItsResponse() throws Exception {
    try (var node = new TestNode(Map.of())) {
      var exchanges = node.collectExchanges(ProduceRequest.class);
      RequestSender sender = node.start().createSender();
      var response = sender.send(PRODUCE, Integer.MAX_VALUE);
      var exchange = exchanges.take();
      EpollSocketChannel channel = getChannel(sender);
      int defaultIdleSeconds = readDefaultIdleSeconds();
      int idleSeconds;
      do {
        Thread.sleep(10);
        idleSeconds = channel.config().getTcpKeepIdle();
      } while (idleSeconds == defaultIdleSeconds || idleSeconds < 2);

      exchange.sendResponse(new ProduceResponseBuilder().build());
      response.join();

      assertThat(channel.config().getTcpKeepIdle()).isEqualTo(defaultIdleSeconds);
    }
  }

  private static int readDefaultIdleSeconds() {
    var channel = new EpollSocketChannel();
    try {
      return channel.config().getTcpKeepIdle();
    } finally {
      channel.unsafe().closeForcibly();
    }
  }

  private static EpollSocketChannel getChannel(RequestSender sender) throws Exception {
    return (EpollSocketChannel) readField(readField(sender, "connection"), "channel");
  }

  private static Object readField(Object owner, String name) throws Exception {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
