package io.towline.raft.fanout;

import io.netty.util.AttributeKey;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sessions of all open observer connections. Thread-safe. */
final class ObserverSessions {
  private static final Logger LOG = LoggerFactory.getLogger(ObserverSessions.class);
  private static final AttributeKey<ObserverSession> SESSION =
      AttributeKey.valueOf(ObserverSessions.class, "session");

  /** An observer that has not fetched again this long after a reply must not slow the others. */
  private static final long LIVENESS_TIMEOUT_MS = 1000;

  /** An unread reply holds its buffer. Observers give up on a request after 2 s by default. */
  static final long STALL_TIMEOUT_MS = 30_000;

  private static final int REQUESTS_PER_ROUND_TRIP_SAMPLE = 256;

  private final int loopCount;
  private final Scheduler clock;
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final List<ObserverSession> sessions = new CopyOnWriteArrayList<>();

  ObserverSessions(int loopCount, Scheduler clock) {
    this.clock = clock;
    this.loopCount = loopCount;
  }

  /** Counts the request of {@code exchange}, and returns the session of its connection. */
  ObserverSession recordRequest(Exchange<?, ?> exchange) {
    Connection connection = exchange.connection();
    ObserverSession session = connection.attributes().attr(SESSION).get();
    if (session == null) {
      session = createSession(connection);
    }
    if (session.requestCount.getAndIncrement() % REQUESTS_PER_ROUND_TRIP_SAMPLE == 0) {
      session.minRoundTripMicros =
          Math.min(session.minRoundTripMicros, connection.getRoundTripMicros());
    }
    session.answeredMs = ObserverSession.NEVER;
    return session;
  }

  /** Returns the offsets of the live observers, in ascending order. */
  long[] getFetchOffsets() {
    long oldestLiveMs = clock.getNowMs() - LIVENESS_TIMEOUT_MS;
    var offsets = new long[sessions.size()];
    int count = 0;
    for (ObserverSession session : sessions) {
      long offset = session.fetchOffset;
      // Brokers that start from a snapshot must not delay the changes of those that serve.
      if (count < offsets.length
          && offset >= 0
          && !session.isRestoring
          && session.answeredMs > oldestLiveMs) {
        offsets[count++] = offset;
      }
    }
    Arrays.sort(offsets, 0, count);
    return Arrays.copyOf(offsets, count);
  }

  /** Returns the lowest offset from which a live observer reads, or {@link Long#MAX_VALUE}. */
  long getOldestFetchOffset() {
    long oldestLiveMs = clock.getNowMs() - STALL_TIMEOUT_MS;
    return sessions.stream()
        .filter(session -> session.answeredMs > oldestLiveMs)
        .mapToLong(session -> session.fetchOffset)
        .filter(offset -> offset >= 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isEmpty() {
    return sessions.isEmpty();
  }

  /** Closes the connections of observers that do not read their reply. */
  void closeStalledConnections() {
    long oldestMs = clock.getNowMs() - STALL_TIMEOUT_MS;
    for (ObserverSession session : sessions) {
      if (session.isWritePending && session.answeredMs < oldestMs) {
        LOG.info(
            "Closing the connection of an observer at offset {}: its reply is unread after {} ms",
            session.fetchOffset,
            STALL_TIMEOUT_MS);
        session.connection.close();
      }
    }
  }

  private ObserverSession createSession(Connection connection) {
    var session =
        new ObserverSession(connection, Math.floorMod(nextLoopIndex.getAndIncrement(), loopCount));
    connection.attributes().attr(SESSION).set(session);
    sessions.add(session);

    connection.addCloseListener(() -> sessions.remove(session));
    return session;
  }
}
