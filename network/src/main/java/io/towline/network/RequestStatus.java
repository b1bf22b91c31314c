package io.towline.network;

import io.towline.config.metrics.DurationCounts;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import java.util.Map;

/**
 * The requests of one API since start-up.
 *
 * @param isFromFollower true for Fetch requests with a replica id, which are counted separately
 * @param errorCounts the error codes in the responses, except those that were sent already encoded
 * @param durations from the decoding of each request until its response is queued for the socket
 */
public record RequestStatus(
    ApiKey api,
    boolean isFromFollower,
    Map<Integer, Long> countsByVersion,
    Map<ErrorCode, Long> errorCounts,
    DurationCounts durations,
    long unansweredCount) {}
