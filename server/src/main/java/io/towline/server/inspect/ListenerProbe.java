package io.towline.server.inspect;

import io.towline.metadata.Broker;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.ApiKey;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * Tells a serving broker from its restarted process, which fetches metadata under the same id but
 * opens its listeners only once it is registered and unfenced. It needs no credentials.
 */
final class ListenerProbe {
  private static final int TIMEOUT_MS = 3_000;
  private static final int TLS_HANDSHAKE_CONTENT_TYPE = 22;

  private ListenerProbe() {}

  /** Returns the ids of those {@code brokers} of which a registered listener responds. */
  static Set<Integer> listListeningIds(Collection<Broker> brokers) {
    Set<Integer> brokerIds = ConcurrentHashMap.newKeySet();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Broker broker : brokers) {
        for (RegisteredEndpoint endpoint : broker.endpoints()) {
          executor.execute(() -> {
            if (isListening(endpoint)) {
              brokerIds.add(broker.id());
            }
          });
        }
      }
    }
    return brokerIds;
  }

  /** A proxy accepts connections also without its broker, so only a response counts. */
  private static boolean isListening(RegisteredEndpoint endpoint) {
    boolean usesTls =
        Arrays.stream(SecurityProtocol.values())
            .anyMatch(
                protocol -> protocol.id() == endpoint.securityProtocol() && protocol.usesTls());
    try (var socket = new Socket()) {
      ByteBuffer request = usesTls ? createClientHello(endpoint) : createApiVersionsRequest();
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      Channels.newChannel(socket.getOutputStream()).write(request.flip());
      // The size of an ApiVersions response starts with a zero byte.
      return socket.getInputStream().read() == (usesTls ? TLS_HANDSHAKE_CONTENT_TYPE : 0);
    } catch (IOException | NoSuchAlgorithmException _) {
      return false;
    }
  }

  /** Includes the host name, by which an SNI router selects the broker. */
  private static ByteBuffer createClientHello(RegisteredEndpoint endpoint)
      throws IOException, NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine(endpoint.host(), endpoint.port());
    engine.setUseClientMode(true);
    ByteBuffer buffer = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), buffer);
    return buffer;
  }

  /** Version 0 has an empty body, and precedes SASL authentication. */
  private static ByteBuffer createApiVersionsRequest() {
    int headerBytes = 10;
    return ByteBuffer.allocate(Integer.BYTES + headerBytes)
        .putInt(headerBytes)
        .putShort(ApiKey.API_VERSIONS.id())
        .putShort((short) 0) // version
        .putInt(0) // correlation id
        .putShort((short) 0); // length of the client id
  }
}
