package io.towline.broker.fetch;

import io.towline.broker.partition.Replicas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The fetch sessions of each follower. A Towline broker has one, and a stock broker one for each of
 * its {@code num.replica.fetchers}. Thread-safe.
 */
final class FollowerSessions {
  /**
   * Stock does not close the session of a fetcher that it stops, so some of these may be abandoned.
   */
  private static final int MAX_STOCK_SESSION_COUNT = 64;

  /** The sessions that were created under one registration, the newest last. */
  private record Incarnation(long brokerEpoch, List<FetchSession> sessions) {}

  private final Map<Integer, Incarnation> followers = new ConcurrentHashMap<>();
  private final Replicas replicas;

  FollowerSessions(Replicas replicas) {
    this.replicas = replicas;
  }

  List<FetchSession> getSessions(int followerId) {
    Incarnation follower = followers.get(followerId);
    return follower == null ? List.of() : follower.sessions;
  }

  int countSessions() {
    return followers.values().stream().mapToInt(follower -> follower.sessions.size()).sum();
  }

  /**
   * Adds a session of the broker with {@code brokerEpoch}, and returns the sessions that it
   * replaces.
   */
  synchronized List<FetchSession> addSession(FetchSession session, long brokerEpoch) {
    int followerId = session.getFollowerId();
    Incarnation previous =
        followers.getOrDefault(followerId, new Incarnation(brokerEpoch, List.of()));
    var kept = new ArrayList<FetchSession>();
    if (previous.brokerEpoch == brokerEpoch && replicas.getBroker().isStockBroker(followerId)) {
      kept.addAll(previous.sessions);
    }
    if (kept.size() == MAX_STOCK_SESSION_COUNT) {
      kept.remove(Collections.min(kept, Comparator.comparingLong(FetchSession::getLastUseMs)));
    }
    kept.add(session);
    setSessions(followerId, new Incarnation(brokerEpoch, List.copyOf(kept)));
    return previous.sessions.stream().filter(other -> !kept.contains(other)).toList();
  }

  synchronized void removeSession(FetchSession session) {
    Incarnation follower = followers.get(session.getFollowerId());
    if (follower != null && follower.sessions.contains(session)) {
      List<FetchSession> kept =
          follower.sessions.stream().filter(other -> !other.equals(session)).toList();
      setSessions(session.getFollowerId(), new Incarnation(follower.brokerEpoch, kept));
    }
  }

  private void setSessions(int followerId, Incarnation follower) {
    followers.put(followerId, follower);
    replicas.getConfirmer().setSessions(followerId, follower.sessions);
  }
}
