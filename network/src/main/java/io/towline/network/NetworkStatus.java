package io.towline.network;

import io.towline.protocol.ApiKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A snapshot of a process's inbound traffic. Every count but the first is a total since start-up.
 *
 * @param busyNanos the mean CPU time of the clients' event loops
 * @param evictedConnectionCount the connections closed for lack of memory or file descriptors
 * @param certificateExpiries by listener name, when the first certificate in its key store expires
 */
public record NetworkStatus(
    Map<String, Long> connectionCountsByListener,
    long busyNanos,
    long acceptedConnectionCount,
    long rejectedConnectionCount,
    long failedAuthenticationCount,
    long malformedRequestCount,
    long evictedConnectionCount,
    List<RequestStatus> requests,
    Map<String, Instant> certificateExpiries) {
  public long openConnectionCount() {
    return connectionCountsByListener.values().stream().reduce(0L, Long::sum);
  }

  public Map<ApiKey, Long> countRequestsByApi() {
    return requests.stream()
        .collect(
            Collectors.toMap(
                RequestStatus::api,
                status -> status.countsByVersion().values().stream().reduce(0L, Long::sum),
                Long::sum));
  }
}
