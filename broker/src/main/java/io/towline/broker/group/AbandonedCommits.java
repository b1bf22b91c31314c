package io.towline.broker.group;

import io.netty.util.AttributeKey;
import io.towline.broker.coordinator.RequestOrigins;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.message.group.OffsetCommitRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Recognizes the commits for which an open connection does not show a waiting client, and bounds
 * their send time. Sarama's {@code Broker.CommitOffset} and admin client keep their connection
 * after a timeout. See journal/bug-T-70-sarama-rewind.md.
 */
final class AbandonedCommits {
  /** Sarama skips this version of OffsetCommit, which is the one that kafkajs sends. */
  private static final int SKIPPED_COMMIT_VERSION = 5;

  /**
   * The latest response to an OffsetFetch or OffsetCommit of a connection.
   *
   * @param lastRequestIndex the last request that had arrived before it
   * @param minSendTimeMs the bound for the requests up to {@code lastRequestIndex}
   */
  private record LatestResponse(long timeMs, long lastRequestIndex, long minSendTimeMs) {}

  private static final AttributeKey<LatestResponse> LATEST_RESPONSE =
      AttributeKey.valueOf(AbandonedCommits.class, "latestResponse");

  private AbandonedCommits() {}

  /** Returns whether the client may keep the connection open after it has given up the commit. */
  static boolean mayStayOpen(Exchange<OffsetCommitRequest, ?> exchange) {
    // A ConsumerGroup closes its connection after a timeout.
    return exchange.request().memberId().isEmpty()
        && mayBeSarama(exchange)
        && exchange.version() != SKIPPED_COMMIT_VERSION;
  }

  private static boolean mayBeSarama(Exchange<?, ?> exchange) {
    // Like kafkajs, it can omit ApiVersions.
    return RequestOrigins.isSarama(exchange) || RequestOrigins.mayBeKafkajs(exchange.connection());
  }

  /** Returns {@code response}, and records its time if Sarama may receive it. */
  static <R> CompletableFuture<R> recordResponse(
      Exchange<?, ?> exchange, CompletableFuture<R> response) {
    if (!mayBeSarama(exchange)) {
      return response;
    }
    Connection connection = exchange.connection();
    long minSendTimeMs = getMinSendTimeMs(connection);
    return response.thenApplyAsync(
        value -> {
          long lastIndex = connection.getRequestIndex() + connection.getWaitingRequestCount();
          connection
              .attributes()
              .attr(LATEST_RESPONSE)
              .set(new LatestResponse(connection.getNowMs(), lastIndex, minSendTimeMs));
          return value;
        },
        exchange.executor());
  }

  /**
   * Returns a time after which the current request was sent, unless the network delayed an earlier
   * request too and delivered it separately. Call it from a handler.
   */
  static long getMinSendTimeMs(Connection connection) {
    LatestResponse latest = connection.attributes().attr(LATEST_RESPONSE).get();
    if (latest == null) {
      return connection.getOpenTimeMs();
    }
    return connection.getRequestIndex() > latest.lastRequestIndex
        ? latest.timeMs
        : latest.minSendTimeMs;
  }
}
