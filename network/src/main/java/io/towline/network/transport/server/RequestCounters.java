package io.towline.network.transport.server;

import io.towline.config.metrics.DurationCounts;
import io.towline.config.metrics.DurationRecorder;
import io.towline.network.RequestStatus;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The counters behind a {@link RequestStatus}. Thread-safe. */
final class RequestCounters {
  private final ApiKey api;
  private final boolean isFromFollower;
  private final ClientCounters clients;
  private final LongAdder[] countsByVersion;
  private final Map<ErrorCode, Long> errorCounts = new ConcurrentHashMap<>();
  private final LongAdder abandonedCount = new LongAdder();
  private final DurationRecorder durations = new DurationRecorder();

  RequestCounters(ApiKey api, boolean isFromFollower, ClientCounters clients) {
    this.clients = clients;
    this.api = api;
    this.isFromFollower = isFromFollower;
    countsByVersion = new LongAdder[Api.forKey(api).maxVersion() + 1];
    Arrays.setAll(countsByVersion, _ -> new LongAdder());
  }

  void recordRequest(short version) {
    // ApiVersions is also answered in a version that this node does not know.
    countsByVersion[Math.clamp(version, 0, countsByVersion.length - 1)].increment();
  }

  void recordErrors(Map<ErrorCode, Long> counts) {
    if (!counts.isEmpty()) {
      counts.forEach((error, count) -> errorCounts.merge(error, count, Long::sum));
    }
  }

  void recordProduce(@Nullable String clientId, int requestBytes) {
    clients.recordBytes(clientId, requestBytes, 0);
  }

  void recordFetch(@Nullable String clientId, FetchResponse response) {
    if (!isFromFollower) {
      clients.recordBytes(clientId, 0, response.countRecordBytes());
    }
  }

  void recordAbandonment() {
    abandonedCount.increment();
  }

  void recordDuration(long nanos) {
    durations.recordNanos(nanos);
  }

  RequestStatus getStatus() {
    DurationCounts answered = durations.getCounts();
    long endedCount = answered.getTotalCount() + abandonedCount.sum();
    var counts = new HashMap<Integer, Long>();
    for (int version = 0; version < countsByVersion.length; version++) {
      long count = countsByVersion[version].sum();
      if (count > 0) {
        counts.put(version, count);
      }
    }
    return new RequestStatus(
        api,
        isFromFollower,
        counts,
        Map.copyOf(errorCounts),
        answered,
        counts.values().stream().reduce(0L, Long::sum) - endedCount);
  }
}
