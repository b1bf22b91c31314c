package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * A request for several changes, which is repeated for those that have no final result yet. The
 * request loop builds it and matches the results, so that the control loop only records them.
 *
 * @param <K> what identifies a change in the response
 */
final class ChangeCall<K> implements ControllerChannel.Call {
  private record Result(Change change, short errorCode) {}

  private final ChangeTracker tracker;
  private final Function<Change, K> keyFunction;
  private final Function<List<Change>, ApiMessage> requestBuilder;
  private final BiConsumer<ApiMessage, ChangeCall<K>> responseParser;
  private final List<Result> results = new ArrayList<>();
  private List<Change> unanswered;
  private Map<K, Change> unansweredByKey = Map.of();

  /** The three functions run on the request loop; {@code responseParser} adds the results. */
  ChangeCall(
      ChangeTracker tracker,
      List<Change> changes,
      Function<Change, K> keyFunction,
      Function<List<Change>, ApiMessage> requestBuilder,
      BiConsumer<ApiMessage, ChangeCall<K>> responseParser) {
    this.tracker = tracker;
    unanswered = changes;
    this.keyFunction = keyFunction;
    this.requestBuilder = requestBuilder;
    this.responseParser = responseParser;
  }

  void addResult(K key, short errorCode) {
    if (!ControllerChannel.isRetriable(errorCode)) {
      results.add(new Result(requireNonNull(unansweredByKey.remove(key)), errorCode));
    }
  }

  /** Adds the result of a request that failed as a whole. */
  void addResultForAll(short errorCode) {
    List.copyOf(unansweredByKey.keySet()).forEach(key -> addResult(key, errorCode));
  }

  @Override
  public void beginAttempt() {
    unanswered.forEach(change -> change.attemptCount++);
  }

  @Override
  public ApiMessage buildRequest() {
    return requestBuilder.apply(unanswered);
  }

  @Override
  public void parseResponse(ApiMessage response) {
    unansweredByKey = HashMap.newHashMap(unanswered.size());
    unanswered.forEach(change -> unansweredByKey.put(keyFunction.apply(change), change));
    responseParser.accept(response, this);
  }

  @Override
  public boolean completeAttempt(long responseNanos) {
    results.forEach(
        result -> tracker.recordResponse(result.change, result.errorCode, responseNanos));
    results.clear();
    if (unansweredByKey.isEmpty()) {
      return true;
    }
    unanswered = unanswered.stream().filter(change -> !change.isAnswered()).toList();
    return false;
  }
}
