package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.towline.config.resource.ResourceBudget;
import io.towline.network.Authorizer;
import io.towline.network.sasl.CredentialStore;
import io.towline.protocol.message.common.ApiVersionsRequestBuilder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A TLS listener whose heap allows one handshake at a time. */
@Timeout(60)
final class HandshakeLimitTest {
  private static final int HEAP_BYTES = 500 << 10;

  private final SSLContext context = SSLContext.getInstance("TLS");
  private final TestNode node;

  HandshakeLimitTest() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=node")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    context.init(null, new TrustManager[] {identity.toTrustManager()}, null);
    node =
        new TestNode(
                Map.of(
                    "listener.security.protocol.map",
                    "CONTROLLER:SSL",
                    "ssl.keystore.type",
                    "PEM",
                    "ssl.keystore.key",
                    identity.getPrivateKeyPEM(),
                    "ssl.keystore.certificate.chain",
                    identity.getCertificatePathPEM()),
                CredentialStore.EMPTY,
                Authorizer.DISABLED,
                new ResourceBudget(HEAP_BYTES, HEAP_BYTES, 4096))
            .start();
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void closesAStalledHandshakeBeforeItStartsTheNext() throws Exception {
    try (var stalled = new RawClient(node.port);
        var healthy = new RawClient(node.port, context.getSocketFactory())) {
      long startNanos = System.nanoTime();
      sendClientHello(stalled);
      healthy.startTlsHandshake();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the time that a slow client is allowed")
          .isGreaterThan(Duration.ofSeconds(4));
      assertThat(node.network.getStatus().evictedConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void keepsNoPermitForSilentEstablishedOrClosedConnections() throws Exception {
    try (var _ = new RawClient(node.port);
        var first = new RawClient(node.port, context.getSocketFactory());
        var second = new RawClient(node.port, context.getSocketFactory())) {
      first.startTlsHandshake();
      first.send(new ApiVersionsRequestBuilder().build(), 0);
      try (var closed = new RawClient(node.port)) {
        sendClientHello(closed);
      }
      second.startTlsHandshake();
      assertThat(node.network.getStatus().evictedConnectionCount()).isZero();
    }
  }

  /** Returns once the server has begun to answer. */
  private void sendClientHello(RawClient client) throws Exception {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    var hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    client.write(Arrays.copyOf(hello.array(), hello.position()));
    assertThat(client.isClosedByServer()).isFalse();
  }
}
