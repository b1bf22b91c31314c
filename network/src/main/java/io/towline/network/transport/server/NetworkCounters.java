package io.towline.network.transport.server;

import io.towline.network.ClientTraffic;
import io.towline.network.NetworkStatus;
import io.towline.protocol.ApiKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The counters behind {@link NetworkStatus}. */
public final class NetworkCounters {
  final LongAdder acceptedConnections = new LongAdder();
  final LongAdder rejectedConnections = new LongAdder();
  final LongAdder failedAuthentications = new LongAdder();
  final LongAdder malformedRequests = new LongAdder();
  final LongAdder evictedConnections = new LongAdder();
  private final Map<String, Long> connectionCounts = new ConcurrentHashMap<>();
  private final ClientCounters clients = new ClientCounters();
  private final Map<RequestKind, RequestCounters> requests = new ConcurrentHashMap<>();

  private record RequestKind(ApiKey api, boolean isFromFollower) {}

  RequestCounters getOrCreateRequestCounters(ApiKey api, boolean isFromFollower) {
    return requests.computeIfAbsent(
        new RequestKind(api, isFromFollower),
        kind -> new RequestCounters(kind.api(), kind.isFromFollower(), clients));
  }

  void addConnections(String listenerName, long count) {
    connectionCounts.merge(listenerName, count, Long::sum);
  }

  public List<ClientTraffic> takeClientTraffic() {
    return clients.takeTraffic();
  }

  public NetworkStatus getStatus(Map<String, Instant> certificateExpiries, long busyNanos) {
    return new NetworkStatus(
        Map.copyOf(connectionCounts),
        busyNanos,
        acceptedConnections.sum(),
        rejectedConnections.sum(),
        failedAuthentications.sum(),
        malformedRequests.sum(),
        evictedConnections.sum(),
        requests.values().stream().map(RequestCounters::getStatus).toList(),
        certificateExpiries);
  }
}
