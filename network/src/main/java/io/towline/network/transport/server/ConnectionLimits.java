package io.towline.network.transport.server;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.network.Endpoint;
import io.towline.network.Listeners;
import io.towline.network.NetworkSettings;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a server's connections, in total, by listener and by address. Thread-safe. */
public final class ConnectionLimits {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimits.class);

  private final String exemptListenerName;
  private final List<Endpoint> endpoints;

  @GuardedBy("this")
  private final Map<String, Integer> countsByListener = new HashMap<>();

  @GuardedBy("this")
  private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();

  @GuardedBy("this")
  private int totalCount;

  private final Limits fileLimits;
  private Limits limits;

  @GuardedBy("this")
  private Set<InetAddress> protectedAddresses = Set.of();

  private record Limits(
      int total,
      Map<String, Integer> byListener,
      int perAddress,
      Map<InetAddress, Integer> byAddress) {}

  /** The cluster's own traffic on {@code exemptListenerName} is not subject to the total. */
  ConnectionLimits(Config config, List<Endpoint> endpoints, String exemptListenerName) {
    this.endpoints = endpoints;
    this.exemptListenerName = exemptListenerName;
    fileLimits = readLimits(config, endpoints);
    limits = fileLimits;
  }

  /** Throws {@code ConfigException} if a limit is invalid. It may resolve host names. */
  public static void validate(Config config) {
    readLimits(config, List.of());
  }

  /**
   * Applies new limits to later connections. It may resolve host names.
   *
   * @param protectedHosts the hosts that stay admitted within the limits of the properties file
   */
  public void reconfigure(Config config, Set<String> protectedHosts) {
    Limits next = readLimits(config, endpoints);
    var addresses = new HashSet<InetAddress>();
    for (String host : next.equals(fileLimits) ? Set.<String>of() : protectedHosts) {
      try {
        addresses.addAll(List.of(InetAddress.getAllByName(host)));
      } catch (UnknownHostException e) {
        LOG.warn("Dynamic connection limits apply to the controller host {}", e.getMessage());
      }
    }
    synchronized (this) {
      limits = next;
      protectedAddresses = addresses;
    }
  }

  /** Counts a new connection, or returns the key of the limit that it would exceed. */
  synchronized Optional<String> acquire(String listenerName, InetAddress address) {
    Optional<String> exceeded = findExceededLimit(limits, listenerName, address);
    if (exceeded.isPresent() && protectedAddresses.contains(address)) {
      exceeded = findExceededLimit(fileLimits, listenerName, address);
    }
    if (exceeded.isPresent()) {
      return exceeded;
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

  /** Whether {@code listenerName} serves only the cluster, and no server-wide limit applies. */
  boolean isExempt(String listenerName) {
    return endpoints.size() > 1 && listenerName.equals(exemptListenerName);
  }

  @GuardedBy("this")
  private Optional<String> findExceededLimit(
      Limits checked, String listenerName, InetAddress address) {
    if ((totalCount >= checked.total() && !isExempt(listenerName))
        || countsByListener.getOrDefault(listenerName, 0)
            >= checked.byListener().getOrDefault(listenerName, Integer.MAX_VALUE)) {
      return Optional.of(NetworkSettings.MAX_CONNECTIONS.name());
    }
    if (countsByAddress.getOrDefault(address, 0)
        >= checked.byAddress().getOrDefault(address, checked.perAddress())) {
      return Optional.of(NetworkSettings.MAX_CONNECTIONS_PER_IP.name());
    }
    return Optional.empty();
  }

  private static Limits readLimits(Config config, List<Endpoint> endpoints) {
    NetworkSettings.requireAdmittedAddress(config);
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
