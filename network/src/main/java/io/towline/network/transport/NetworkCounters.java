package io.towline.network.transport;

import io.towline.network.NetworkStatus;
import io.towline.protocol.ApiKey;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The counters behind {@link NetworkStatus}. */
final class NetworkCounters {
  final LongAdder openConnections = new LongAdder();
  final LongAdder acceptedConnections = new LongAdder();
  final LongAdder rejectedConnections = new LongAdder();
  final LongAdder failedAuthentications = new LongAdder();
  final LongAdder malformedRequests = new LongAdder();
  final LongAdder evictedConnections = new LongAdder();
  private final Map<ApiKey, LongAdder> requests = new ConcurrentHashMap<>();

  LongAdder getRequestCounter(ApiKey api) {
    return requests.computeIfAbsent(api, _ -> new LongAdder());
  }

  NetworkStatus getStatus(Map<String, Instant> certificateExpiries) {
    var requestCounts = new EnumMap<ApiKey, Long>(ApiKey.class);
    requests.forEach((api, counter) -> requestCounts.put(api, counter.sum()));
    return new NetworkStatus(
        openConnections.sum(),
        acceptedConnections.sum(),
        rejectedConnections.sum(),
        failedAuthentications.sum(),
        malformedRequests.sum(),
        evictedConnections.sum(),
        requestCounts,
        certificateExpiries);
  }
}
