package io.towline.server.inspect;

import io.towline.metadata.Broker;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/**
 * Tells a serving broker from its restarted process, which fetches metadata under the same id but
 * opens its listeners only once it is registered and unfenced. It needs no credentials.
 */
final class ListenerProbe {
  private static final int CONNECT_TIMEOUT_MS = 3_000;

  /** A TCP proxy accepts a connection, and closes it if the broker refuses. */
  private static final int CLOSE_TIMEOUT_MS = 300;

  private ListenerProbe() {}

  /** Returns the ids of those {@code brokers} of which a registered listener keeps a connection. */
  static Set<Integer> listListeningIds(Collection<Broker> brokers) {
    Set<Integer> brokerIds = ConcurrentHashMap.newKeySet();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Broker broker : brokers) {
        for (RegisteredEndpoint endpoint : broker.endpoints()) {
          executor.execute(() -> {
            if (isListening(endpoint.host(), endpoint.port())) {
              brokerIds.add(broker.id());
            }
          });
        }
      }
    }
    return brokerIds;
  }

  private static boolean isListening(String host, int port) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MS);
      socket.setSoTimeout(CLOSE_TIMEOUT_MS);
      try {
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException _) {
        return true;
      }
    } catch (IOException _) {
      return false;
    }
  }
}
