package io.towline.controller.comparison;

import io.towline.metadata.Broker;
import io.towline.metadata.PartitionKey;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the probes of one broker in batches, with one request in flight. */
final class BrokerQueue {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerQueue.class);
  private static final int MAX_PARTITIONS_PER_REQUEST = 2_000;
  private static final long MIN_BACKOFF_MS = 50;
  private static final int MAX_BACKOFF_EXPONENT = 5;

  /** More than the requests that fail while a broker starts. */
  private static final int FAILURES_PER_WARNING = 16;

  private final BrokerChannel channel;
  private final Consumer<List<PartitionKey>> responseListener;
  private final ArrayDeque<LogProbe> epochQueries = new ArrayDeque<>();
  private final ArrayDeque<LogProbe> offsetQueries = new ArrayDeque<>();
  private boolean isRequestInFlight;
  private boolean wasLastRequestFetch;
  private int listenerIndex;
  private int failureCount;
  private long nextRequestMs = Long.MIN_VALUE;

  /**
   * After each request, {@code responseListener} receives the partitions of the completed probes.
   */
  BrokerQueue(BrokerChannel channel, Consumer<List<PartitionKey>> responseListener) {
    this.channel = channel;
    this.responseListener = responseListener;
  }

  void addProbe(LogProbe probe) {
    if (!probe.isQueued) {
      probe.isQueued = true;
      (probe.getQueryEpoch() == LogProbe.NO_EPOCH ? offsetQueries : epochQueries).add(probe);
    }
  }

  void sendIfDue(Broker broker, long nowMs) {
    if (isRequestInFlight || nowMs < nextRequestMs) {
      return;
    }
    // epochQueries and offsetQueries alternate, so that failures in one do not starve the other.
    wasLastRequestFetch =
        offsetQueries.isEmpty() || (!epochQueries.isEmpty() && !wasLastRequestFetch);
    List<LogProbe> probes = pollProbes(wasLastRequestFetch ? epochQueries : offsetQueries);
    if (probes.isEmpty()) {
      return;
    }
    var batch = new ProbeBatch(probes);
    Consumer<@Nullable Throwable> completion =
        failure -> {
          isRequestInFlight = false;
          updateBackoff(broker, batch, failure, nowMs);
          requeueProbes(probes);
        };
    isRequestInFlight = true;
    if (wasLastRequestFetch) {
      sendRequest(broker, batch.buildFetch(), batch::applyFetchResponse, completion);
    } else {
      sendRequest(broker, batch.buildListOffsets(), batch::applyListOffsetsResponse, completion);
    }
  }

  private static List<LogProbe> pollProbes(ArrayDeque<LogProbe> queries) {
    var probes = new ArrayList<LogProbe>();
    while (!queries.isEmpty() && probes.size() < MAX_PARTITIONS_PER_REQUEST) {
      LogProbe probe = queries.remove();
      if (!probe.isCancelled) {
        probes.add(probe);
      }
    }
    return probes;
  }

  private <R extends Response> void sendRequest(
      Broker broker,
      Request<R> request,
      Consumer<R> responseHandler,
      Consumer<@Nullable Throwable> completion) {
    Futures.handleResult(
        channel.send(broker, listenerIndex, request),
        (response, failure) -> {
          if (response != null) {
            responseHandler.accept(response);
          }
          completion.accept(failure);
        });
  }

  private void updateBackoff(
      Broker broker, ProbeBatch batch, @Nullable Throwable failure, long sendMs) {
    if (batch.getAnswerCount() > 0) {
      failureCount = 0;
      return;
    }
    if (failure != null || batch.getLastError() == ErrorCode.TOPIC_AUTHORIZATION_FAILED) {
      listenerIndex++;
    }
    nextRequestMs = sendMs + (MIN_BACKOFF_MS << Math.min(failureCount, MAX_BACKOFF_EXPONENT));
    if (++failureCount % FAILURES_PER_WARNING == 0) {
      LOG.warn(
          "Cannot compare the logs of broker {}, so its leaderless partitions stay offline: {}. See docs/design/controller.md#log-comparison",
          broker.id(),
          failure == null ? batch.getLastError() : Futures.unwrapFailure(failure).getMessage());
    }
  }

  private void requeueProbes(List<LogProbe> probes) {
    var completedKeys = new ArrayList<PartitionKey>();
    for (LogProbe probe : probes) {
      probe.isQueued = false;
      if (probe.needsAnswer()) {
        addProbe(probe);
      } else if (!probe.isCancelled) {
        completedKeys.add(probe.key);
      }
    }
    responseListener.accept(completedKeys);
  }
}
