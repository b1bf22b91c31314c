package io.towline.network;

import io.netty.channel.EventLoopGroup;
import io.towline.config.Config;
import io.towline.config.NodeSettings.Role;
import io.towline.config.resource.ResourceBudget;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A process's event loops and security contexts, from which its servers and clients are made. */
public interface Network extends AutoCloseable {
  Listeners listeners();

  /** The memory and the file descriptors of this node. */
  ResourceBudget resources();

  /** The event loops that serve clients and, by default, outbound connections. */
  EventLoopGroup eventLoops();

  /** The event loops for heartbeats and replication, on which no client's request runs. */
  EventLoopGroup clusterEventLoops();

  /** Starts further event loops, named {@code name-N}, that end with this network. */
  EventLoopGroup createEventLoops(String name, int threadCount);

  /** Creates the server for the listeners of {@code role}. It binds nothing until it is started. */
  Server createServer(Role role, Authorizer authorizer);

  /** Creates a client for nodes of {@code peerRole}, with the security of that role's listener. */
  Client createClient(Role peerRole, String clientId);

  /**
   * Creates a controller's client for a broker listener of {@code protocol}, with this node's
   * inter-broker credentials or else those of its controller listener. Returns null if neither fit.
   */
  @Nullable Client findBrokerClient(SecurityProtocol protocol, String clientId);

  /**
   * Opens and closes a TCP connection. Completes normally if it was accepted, otherwise with a
   * {@link ConnectionException}.
   */
  CompletableFuture<Void> probe(String host, int port, int timeoutMs);

  /**
   * Applies the connection limits and TLS stores of {@code config}, in the background. What cannot
   * be loaded, or after the first call would break the peers' connections, is logged and stays as
   * it was.
   */
  void reconfigure(Config config);

  /**
   * Sets the hosts that no limit of {@link #reconfigure} excludes from the controller listeners, so
   * that the quorum survives any limit and a tool on such a host can revert it.
   */
  void setControllerHosts(Set<String> hosts);

  /** Blocks to check that {@link #reconfigure} would succeed; throws {@code ConfigException}. */
  void validate(Config config);

  NetworkStatus getStatus();

  /** Returns the clients' traffic since the previous call. */
  List<ClientTraffic> takeClientTraffic();

  /** Closes every connection and stops every event loop. */
  @Override
  void close();
}
