package io.towline.server.metrics;

import io.towline.network.RequestStatus;
import io.towline.protocol.ApiKey;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** The rate, errors and latency of each API that has had a request. */
record RequestMetrics(Samples samples, RecentActivity recent) {
  private static final String REQUESTS = "kafka.network:type=RequestMetrics,name=";

  void addRequests(List<RequestStatus> requests) {
    var requestsByApi = new EnumMap<ApiKey, RequestStatus>(ApiKey.class);
    for (RequestStatus status : requests) {
      if (status.countsByVersion().isEmpty()) {
        continue;
      }
      String name = status.api().name();
      if (status.api() == ApiKey.FETCH) {
        name += status.isFromFollower() ? "_FOLLOWER" : "_CONSUMER";
      }
      samples.addPercentiles(
          "request_time_seconds",
          "From a request's arrival to its response, with any wait for records or replicas.",
          addBeans(name, status),
          RecentActivity.HISTOGRAM_UNIT,
          "api",
          name);
      requestsByApi.merge(status.api(), status, RequestMetrics::mergeStatuses);
    }
    requestsByApi.values().forEach(this::addErrors);
    RequestStatus fetches = requestsByApi.get(ApiKey.FETCH);
    if (fetches != null) {
      addBeans(ApiKey.FETCH.name(), fetches);
    }
  }

  /**
   * A request that is not answered at once waits for replicas or records, as those in stock's
   * purgatories do.
   */
  static void addPurgatories(Samples samples, List<RequestStatus> requests) {
    Map.of(ApiKey.PRODUCE, "Produce", ApiKey.FETCH, "Fetch")
        .forEach((api, name) ->
            samples.addAttribute(
                "kafka.server:type=DelayedOperationPurgatory,name=PurgatorySize,delayedOperation="
                    + name,
                "Value",
                (int)
                    requests.stream()
                        .filter(status -> status.api() == api)
                        .mapToLong(RequestStatus::unansweredCount)
                        .sum()));
  }

  /** Returns the recent durations. */
  private Histogram addBeans(String name, RequestStatus status) {
    String tag = formatRequestTag(name);
    status
        .countsByVersion()
        .forEach((version, count) ->
            recent.addMeterBean(
                samples, REQUESTS + "RequestsPerSec" + tag + ",version=" + version, count));
    Histogram durations = recent.computeHistogram(name, status.durations());
    samples.addHistogramBean(
        REQUESTS + "TotalTimeMs" + tag,
        durations,
        RecentActivity.HISTOGRAM_UNIT,
        status.durations().getTotalCount());
    return durations;
  }

  private void addErrors(RequestStatus status) {
    String name = status.api().name();
    status
        .errorCounts()
        .forEach((error, count) -> {
          samples.addCounter(
              "request_errors",
              "Error codes in responses.",
              count,
              "api",
              name,
              "error",
              error.name());
          recent.addMeterBean(
              samples,
              REQUESTS + "ErrorsPerSec" + formatRequestTag(name) + ",error=" + error.name(),
              count);
        });
  }

  private static RequestStatus mergeStatuses(RequestStatus first, RequestStatus second) {
    return new RequestStatus(
        first.api(),
        false,
        sumCounts(first.countsByVersion(), second.countsByVersion()),
        sumCounts(first.errorCounts(), second.errorCounts()),
        first.durations().plus(second.durations()),
        first.unansweredCount() + second.unansweredCount());
  }

  private static <K> Map<K, Long> sumCounts(Map<K, Long> first, Map<K, Long> second) {
    var sums = new HashMap<>(first);
    second.forEach((key, count) -> sums.merge(key, count, Long::sum));
    return sums;
  }

  private static String formatRequestTag(String constantName) {
    return Arrays.stream(constantName.split("_", -1))
        .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
        .collect(Collectors.joining("", ",request=", ""));
  }
}
