package io.towline.testkit.fault;

import io.towline.protocol.ApiKey;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A TCP proxy on each link between two nodes. Clients connect directly, so they still reach a node
 * that is cut off from its peers.
 */
public final class ProxyNetwork implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** One direction between two nodes, on the connections that either of them opened. */
  public record Link(Node sender, Node receiver) {}

  /**
   * Delays each buffer on {@code links}. Without a delay, it holds the bytes until its removal.
   *
   * @param apiKey limits it to the buffers that start a plaintext request with this key
   */
  public record Impairment(Set<Link> links, Optional<Duration> delay, Optional<ApiKey> apiKey) {
    public Impairment(Set<Link> links, Optional<Duration> delay) {
      this(links, delay, Optional.empty());
    }

    private boolean appliesTo(Link link, ByteBuffer bytes) {
      return links.contains(link) && apiKey.map(key -> isRequest(bytes, key)).orElse(true);
    }

    /** A response has the upper half of its correlation id where a request has its key. */
    private static boolean isRequest(ByteBuffer bytes, ApiKey key) {
      return bytes.limit() >= Integer.BYTES + Short.BYTES
          && bytes.getShort(Integer.BYTES) == key.id();
    }
  }

  private final List<Node> nodes;
  private final List<Impairment> impairments = new CopyOnWriteArrayList<>();
  private final Set<Impairment> limitedImpairments = ConcurrentHashMap.newKeySet();
  private final Map<Socket, Impairment> impairmentsByHeldSource = new ConcurrentHashMap<>();
  private final Map<Link, ServerSocket> listeners = new ConcurrentHashMap<>();
  private final Map<Socket, Link> waitingLinksByDestination = new ConcurrentHashMap<>();

  /** Routes the later processes of {@code cluster} through proxies, with {@link FaultShim}. */
  public ProxyNetwork(Cluster cluster) throws IOException {
    nodes = cluster.getNodes();
    var shim = new FaultShim(cluster.getDirectory());
    for (Node node : nodes) {
      shim.install(node);
      openListeners(node);
    }
  }

  /** Returns both directions between {@code node} and each of {@code peers}. */
  static Set<Link> listLinks(Node node, List<Node> peers) {
    return peers.stream()
        .filter(peer -> !peer.equals(node))
        .flatMap(peer -> Stream.of(new Link(node, peer), new Link(peer, node)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  public void addImpairment(Impairment impairment) {
    impairments.add(impairment);
  }

  public void removeImpairment(Impairment impairment) {
    impairments.remove(impairment);
    limitedImpairments.remove(impairment);
  }

  /**
   * Disconnects the senders of the bytes that {@code impairment} holds, and lets their new
   * connections pass. The held bytes still arrive when it is removed.
   */
  void disconnectSenders(Impairment impairment) throws IOException {
    limitedImpairments.add(impairment);
    for (Map.Entry<Socket, Impairment> held : impairmentsByHeldSource.entrySet()) {
      if (held.getValue().equals(impairment)) {
        held.getKey().close();
      }
    }
  }

  /** Removes {@code impairment} after it has closed the connections on which it holds bytes. */
  void discardHeldBytes(Impairment impairment) throws IOException {
    for (Map.Entry<Socket, Link> waiting : waitingLinksByDestination.entrySet()) {
      if (impairment.links().contains(waiting.getValue())) {
        waiting.getKey().close();
      }
    }
    removeImpairment(impairment);
  }

  public void openListeners(Node destination) throws IOException {
    for (Node source : nodes) {
      var link = new Link(source, destination);
      var listener =
          new ServerSocket(
              destination.getPort(), 0, InetAddress.ofLiteral(FaultShim.getProxyHost(source)));
      listeners.put(link, listener);
      Thread.startVirtualThread(() -> acceptConnections(listener, link));
    }
  }

  /** Makes connections to {@code destination} fail as they do when its process is gone. */
  public void closeListeners(Node destination) throws IOException {
    for (Node source : nodes) {
      ServerSocket listener = listeners.remove(new Link(source, destination));
      if (listener != null) {
        listener.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    impairments.clear();
    for (Node node : nodes) {
      closeListeners(node);
    }
  }

  private void acceptConnections(ServerSocket listener, Link link) {
    try {
      while (!listener.isClosed()) {
        Socket inbound = listener.accept();
        Thread.startVirtualThread(() -> relayConnection(inbound, link));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void relayConnection(Socket inbound, Link link) {
    try (inbound;
        var outbound =
            new Socket(InetAddress.ofLiteral(PortBlock.HOST), link.receiver().getPort())) {
      inbound.setTcpNoDelay(true);
      outbound.setTcpNoDelay(true);
      Thread.startVirtualThread(() ->
          copyBytes(
              outbound,
              inbound,
              new Link(/* sender= */ link.receiver(), /* receiver= */ link.sender())));
      copyBytes(inbound, outbound, link);
    } catch (IOException _) {
      // The destination is not listening yet. The source sees its connection close.
    }
  }

  private void copyBytes(Socket source, Socket destination, Link link) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (destination) {
      int count;
      do {
        count = source.getInputStream().read(buffer);
        // The end of the stream is held as well, since a partition would also lose it.
        waitingLinksByDestination.put(destination, link);
        waitForLink(link, source, ByteBuffer.wrap(buffer, 0, Math.max(count, 0)));
        waitingLinksByDestination.remove(destination);
        destination.getOutputStream().write(buffer, 0, Math.max(count, 0));
      } while (count >= 0);
    } catch (IOException _) {
      // One side has reset or closed the connection, and the other side now sees the same.
    }
  }

  private void waitForLink(Link link, Socket source, ByteBuffer bytes) {
    for (Impairment impairment : impairments) {
      if (impairment.appliesTo(link, bytes) && !limitedImpairments.contains(impairment)) {
        impairment.delay().ifPresent(Waits::sleep);
        impairmentsByHeldSource.put(source, impairment);
        while (impairment.delay().isEmpty() && impairments.contains(impairment)) {
          Waits.sleep(POLL_INTERVAL);
        }
        impairmentsByHeldSource.remove(source);
      }
    }
  }
}
