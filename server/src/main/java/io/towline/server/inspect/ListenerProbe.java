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
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/**
 * Tells a serving broker from its restarted process, which fetches metadata under the same id but
 * opens its listeners only once it is registered and unfenced. It needs no credentials.
 */
final class ListenerProbe {
  private static final int TIMEOUT_MS = 3_000;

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

  /**
   * A proxy accepts connections and TLS handshakes also without its broker, so only a response
   * counts. So does a request for a client certificate, without which no response can follow.
   */
  private static boolean isListening(RegisteredEndpoint endpoint) {
    boolean usesTls =
        Arrays.stream(SecurityProtocol.values())
            .anyMatch(
                protocol -> protocol.id() == endpoint.securityProtocol() && protocol.usesTls());
    var tlsClient = new AnonymousTlsClient();
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      Socket transport = usesTls ? tlsClient.wrapSocket(socket, endpoint.host()) : socket;
      Channels.newChannel(transport.getOutputStream()).write(createApiVersionsRequest().flip());
      // The size of an ApiVersions response starts with a zero byte.
      return transport.getInputStream().read() == 0 || tlsClient.isCertificateRequested();
    } catch (IOException | GeneralSecurityException _) {
      return tlsClient.isCertificateRequested();
    }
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
