package io.towline.network;

import io.towline.protocol.ApiKey;
import java.time.Instant;
import java.util.Map;

/**
 * A snapshot of a process's inbound traffic. Every count but the first is a total since start-up.
 *
 * @param evictedConnectionCount the connections closed for lack of memory or file descriptors
 * @param certificateExpiries by listener name, when the first certificate in its key store expires
 */
public record NetworkStatus(
    long openConnectionCount,
    long acceptedConnectionCount,
    long rejectedConnectionCount,
    long failedAuthenticationCount,
    long malformedRequestCount,
    long evictedConnectionCount,
    Map<ApiKey, Long> requestCounts,
    Map<String, Instant> certificateExpiries) {}
