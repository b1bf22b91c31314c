package io.towline.network;

import io.netty.channel.EventLoop;
import io.towline.protocol.ApiKey;
import java.util.Set;
import java.util.function.Consumer;

/** Creates senders that share a client id and one sequence of correlation ids. */
public interface Client {
  /**
   * Returns a sender that connects on its first request, and again after each failure, resolving
   * {@code host} every time. It has no backoff of its own.
   *
   * @param eventLoop the thread for its I/O and completions, from this process's {@link Network}
   * @param disconnectListener called on {@code eventLoop} as soon as a connection fails or ends,
   *     even with no request in flight, and before those in flight fail; not called for {@link
   *     RequestSender#close}
   */
  RequestSender createSender(
      String host, int port, EventLoop eventLoop, Consumer<ConnectionException> disconnectListener);

  /** Returns a sender on one of the shared event loops. */
  RequestSender createSender(String host, int port);

  /**
   * Returns a client that sends {@code apis} although the peer's ApiVersions response omits them,
   * in the highest version that the caller accepts.
   */
  Client withUnadvertisedApis(Set<ApiKey> apis);

  /**
   * Returns a client whose senders also pause ordinary responses while others of that client fill
   * their share of the heap. It is for bulk transfers, which can wait for a stalled peer.
   */
  Client withBoundedResponses();
}
