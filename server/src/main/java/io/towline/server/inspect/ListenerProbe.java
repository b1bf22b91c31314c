package io.towline.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.broker.admin.DiskProbe;
import io.towline.metadata.Broker;
import io.towline.network.SecurityProtocol;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiKey;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.extension.PeerVersion;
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
import java.util.function.BiPredicate;

/**
 * Tells a serving broker from its restarted process, which fetches metadata under the same id but
 * opens its listeners only once it is registered and unfenced. A Towline broker also responds only
 * after its {@link DiskProbe}, for which a SASL listener requires authentication.
 */
final class ListenerProbe {
  private static final int TIMEOUT_MS = 3_000;

  private ListenerProbe() {}

  /**
   * Returns the ids of those {@code brokers} of which a registered listener responds.
   *
   * @param authenticatedProbe asks a listener that requires credentials
   */
  static Set<Integer> listListeningIds(
      Collection<Broker> brokers,
      BiPredicate<RegisteredEndpoint, SecurityProtocol> authenticatedProbe) {
    Set<Integer> brokerIds = ConcurrentHashMap.newKeySet();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Broker broker : brokers) {
        for (RegisteredEndpoint endpoint : broker.endpoints()) {
          executor.execute(() -> {
            if (isListening(broker, endpoint, authenticatedProbe)) {
              brokerIds.add(broker.id());
            }
          });
        }
      }
    }
    return brokerIds;
  }

  private static boolean isListening(
      Broker broker,
      RegisteredEndpoint endpoint,
      BiPredicate<RegisteredEndpoint, SecurityProtocol> authenticatedProbe) {
    SecurityProtocol protocol =
        Arrays.stream(SecurityProtocol.values())
            .filter(candidate -> candidate.id() == endpoint.securityProtocol())
            .findFirst()
            .orElse(SecurityProtocol.PLAINTEXT);
    if (protocol.usesSasl()
        && PeerCapabilities.getBrokerVersion(broker).isAtLeast(PeerVersion.RELEASE_0_4)) {
      return authenticatedProbe.test(endpoint, protocol);
    }
    var tlsClient = new AnonymousTlsClient();
    return respondsAnonymously(endpoint, protocol, tlsClient)
        || (tlsClient.isCertificateRequested() && authenticatedProbe.test(endpoint, protocol));
  }

  /**
   * A proxy accepts connections and TLS handshakes also without its broker, so only a response
   * counts.
   */
  private static boolean respondsAnonymously(
      RegisteredEndpoint endpoint, SecurityProtocol protocol, AnonymousTlsClient tlsClient) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      Socket transport =
          protocol.usesTls() ? tlsClient.wrapSocket(socket, endpoint.host()) : socket;
      return exchangeApiVersions(transport, ClientIds.DISK_PROBE);
    } catch (IOException | GeneralSecurityException _) {
      return false;
    }
  }

  /** Returns whether a response arrives. */
  static boolean exchangeApiVersions(Socket socket, String clientId) throws IOException {
    Channels.newChannel(socket.getOutputStream())
        .write(createApiVersionsRequest(clientId.getBytes(UTF_8)).flip());
    // The size of an ApiVersions response starts with a zero byte.
    return socket.getInputStream().read() == 0;
  }

  /** Version 0 has an empty body, and precedes SASL authentication. */
  private static ByteBuffer createApiVersionsRequest(byte[] clientId) {
    int headerBytes = 10 + clientId.length;
    return ByteBuffer.allocate(Integer.BYTES + headerBytes)
        .putInt(headerBytes)
        .putShort(ApiKey.API_VERSIONS.id())
        .putShort((short) 0) // version
        .putInt(0) // correlation id
        .putShort((short) clientId.length)
        .put(clientId);
  }
}
