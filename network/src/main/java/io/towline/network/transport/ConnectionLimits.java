package io.towline.network.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.network.Endpoint;
import io.towline.network.Listeners;
import io.towline.network.NetworkSettings;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Counts a server's connections, in total, by listener and by address. Thread-safe. */
final class ConnectionLimits {
  private final String exemptListenerName;
  private final List<Endpoint> endpoints;

  @GuardedBy("this")
  private final Map<String, Integer> countsByListener = new HashMap<>();

  @GuardedBy("this")
  private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();

  @GuardedBy("this")
  private int totalCount;

  private Limits limits;

  private record Limits(
      int total,
      Map<String, Integer> byListener,
      int perAddress,
      Map<InetAddress, Integer> byAddress) {}

  /** The cluster's own traffic on {@code exemptListenerName} is not subject to the total. */
  ConnectionLimits(Config config, List<Endpoint> endpoints, String exemptListenerName) {
    this.endpoints = endpoints;
    this.exemptListenerName = exemptListenerName;
    limits = readLimits(config, endpoints);
  }

  /** Throws {@code ConfigException} if a limit is invalid. It may resolve host names. */
  static void validate(Config config) {
    readLimits(config, List.of());
  }

  /** Applies new limits to later connections. It may resolve host names. */
  void reconfigure(Config config) {
    Limits next = readLimits(config, endpoints);
    synchronized (this) {
      limits = next;
    }
  }

  /** Counts a new connection, or returns the key of the limit that it would exceed. */
  synchronized Optional<String> acquire(String listenerName, InetAddress address) {
    boolean isExempt = endpoints.size() > 1 && listenerName.equals(exemptListenerName);
    if ((totalCount >= limits.total() && !isExempt)
        || countsByListener.getOrDefault(listenerName, 0)
            >= limits.byListener().getOrDefault(listenerName, Integer.MAX_VALUE)) {
      return Optional.of(NetworkSettings.MAX_CONNECTIONS.name());
    }
    if (countsByAddress.getOrDefault(address, 0)
        >= limits.byAddress().getOrDefault(address, limits.perAddress())) {
      return Optional.of(NetworkSettings.MAX_CONNECTIONS_PER_IP.name());
    }
    totalCount++;
    countsByListener.merge(listenerName, 1, Integer::sum);
    countsByAddress.merge(address, 1, Integer::sum);
    return Optional.empty();
  }

  synchronized void release(String listenerName, InetAddress address) {
    totalCount--;
    countsByListener.merge(listenerName, -1, Integer::sum);
    countsByAddress.merge(address, -1, Integer::sum);
    countsByAddress.remove(address, 0);
  }

  private static Limits readLimits(Config config, List<Endpoint> endpoints) {
    var byListener = new HashMap<String, Integer>();
    for (Endpoint endpoint : endpoints) {
      byListener.put(
          endpoint.listenerName(),
          Listeners.getListenerConfig(config, endpoint.listenerName())
              .get(NetworkSettings.MAX_CONNECTIONS));
    }
    var byAddress = new HashMap<InetAddress, Integer>();
    config
        .get(NetworkSettings.MAX_CONNECTIONS_PER_IP_OVERRIDES)
        .forEach((host, count) -> {
          try {
            Arrays.stream(InetAddress.getAllByName(host))
                .forEach(address -> byAddress.put(address, count));
          } catch (UnknownHostException e) {
            throw config.createError(
                NetworkSettings.MAX_CONNECTIONS_PER_IP_OVERRIDES,
                "cannot resolve " + e.getMessage());
          }
        });
    return new Limits(
        config.get(NetworkSettings.MAX_CONNECTIONS),
        byListener,
        config.get(NetworkSettings.MAX_CONNECTIONS_PER_IP),
        byAddress);
  }
}
