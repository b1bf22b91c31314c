package io.towline.broker.fetch;

import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.Replicas;
import io.towline.config.resource.MemoryPool;
import io.towline.metadata.Broker;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Serves Fetch to consumers and followers, and keeps their sessions. Thread-safe. */
public final class FetchHandler {

  private static final int INITIAL_EPOCH = 0;
  static final int FINAL_EPOCH = -1;
  private static final long MAX_IDLE_MS = 120_000;

  /** A follower may have learned of this many partitions that this broker does not know yet. */
  private static final int MAX_UNKNOWN_PARTITION_COUNT = 10_000;

  private final Replicas replicas;
  private final ResponseReader reader;
  private final int maxConsumerSessionCount;
  private final int followerWaitMs;
  private final RandomGenerator random;
  private final MemoryPool memory;
  private final Map<Integer, FetchSession> sessions = new ConcurrentHashMap<>();

  /** These do not count toward {@code maxConsumerSessionCount}. */
  private final FollowerSessions followerSessions;

  public FetchHandler(
      Replicas replicas,
      ResponseReader reader,
      int maxConsumerSessionCount,
      int followerWaitMs,
      MemoryPool memory,
      RandomGenerator random) {
    this.replicas = replicas;
    this.reader = reader;
    this.maxConsumerSessionCount = maxConsumerSessionCount;
    this.followerWaitMs = followerWaitMs;
    this.memory = memory;
    this.random = random;
    followerSessions = new FollowerSessions(replicas);
  }

  static void sendError(FetchOrigin fetcher, ErrorCode error) {
    fetcher
        .responder()
        .accept(
            new FetchResponse(0, error.code(), FetchSession.NO_SESSION_ID, List.of(), List.of()));
  }

  public void handle(FetchRequest request, FetchOrigin fetcher) {
    if (request.getSenderId() >= 0
        && !fetcher.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)) {
      var denial = ReadBounds.ofError(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
      respondImmediately(
          request, fetcher, (key, position) -> ReadPlan.ofRefusal(key, position, denial));
      return;
    }
    if (request.getSenderId() >= 0
        && replicas
            .getBroker()
            .isReplacedEpoch(request.getSenderId(), request.replicaState().replicaEpoch())) {
      // Its session would replace its successor's, and confirm leaderships in that broker's name.
      var refusal = ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      respondImmediately(
          request, fetcher, (key, position) -> ReadPlan.ofRefusal(key, position, refusal));
      return;
    }
    if (request.getSenderId() == FetchRequest.ANY_REPLICA_READER_ID
        && fetcher.caller().isAllowedOnCluster(AclOperation.CLUSTER_ACTION)) {
      respondImmediately(request, fetcher, this::planReadInAnyRole);
      return;
    }
    FetchSession session = sessions.get(request.sessionId());
    boolean isOwner = session != null && session.isOwnedBy(request, fetcher.caller());
    boolean isFull =
        request.sessionEpoch() == INITIAL_EPOCH || request.sessionEpoch() == FINAL_EPOCH;
    if (session != null && isOwner) {
      if (!isFull && (hasMemoryFor(request) || isExempt(session, request))) {
        session.handleIncremental(request, fetcher);
        return;
      }
      removeSession(session);
    }
    if (isFull) {
      createSession(request, fetcher).handleFull(request, fetcher);
    } else {
      sendError(fetcher, ErrorCode.FETCH_SESSION_ID_NOT_FOUND);
    }
  }

  /** Serves the partitions that broker {@code followerId} asked for before this broker led them. */
  public void expectFollower(int followerId) {
    for (FetchSession session : followerSessions.getSessions(followerId)) {
      if (replicas.getBroker().isStockBroker(followerId)) {
        session.shortenPolls();
      } else {
        session.retryWithheldEntries();
      }
    }
  }

  /** Ends the wait of a follower that has sent another request behind {@code request}. */
  public void interruptPoll(FetchRequest request, Caller caller) {
    for (FetchSession session : followerSessions.getSessions(request.getSenderId())) {
      if (session.isOwnedBy(request, caller)) {
        session.interruptPoll();
      }
    }
  }

  public void removeIdleSessions() {
    long nowMs = replicas.getBroker().getScheduler().getNowMs();
    sessions.values().stream()
        .filter(session -> nowMs - session.getLastUseMs() > MAX_IDLE_MS)
        .forEach(this::removeSession);
  }

  public int getSessionCount() {
    return sessions.size();
  }

  private void respondImmediately(
      FetchRequest request,
      FetchOrigin fetcher,
      BiFunction<SessionEntry.Key, FetchRequest.Partition, ReadPlan> planner) {
    var plans = new ArrayList<ReadPlan>();
    for (FetchRequest.Topic topic : request.topics()) {
      for (FetchRequest.Partition position : topic.partitions()) {
        var key = new SessionEntry.Key(topic.topic(), topic.topicId(), position.partition());
        plans.add(planner.apply(key, position));
      }
    }
    reader.respond(FetchSession.NO_SESSION_ID, plans, request, fetcher);
  }

  private ReadPlan planReadInAnyRole(SessionEntry.Key key, FetchRequest.Partition position) {
    try {
      PartitionReplica replica =
          replicas.require(replicas.findTopic(key.topic(), key.topicId()), key.index());
      return new ReadPlan(
          key, replica, position, replica.getReads().getLogBounds(position), true, true, null);
    } catch (ApiException e) {
      return ReadPlan.ofRefusal(key, position, ReadBounds.ofError(e.error()));
    }
  }

  private boolean hasMemoryFor(FetchRequest request) {
    long sizeBytes = 0;
    for (FetchRequest.Topic topic : request.topics()) {
      sizeBytes += topic.partitions().size() * SessionEntry.estimateBytes(topic.topic());
    }
    return sizeBytes <= memory.getFreeBytes();
  }

  /** A follower keeps its session when memory is full, unless that is larger than the cluster. */
  private boolean isExempt(FetchSession session, FetchRequest request) {
    long maxPartitionCount =
        (long) replicas.getBroker().getImage().partitionCount() + MAX_UNKNOWN_PARTITION_COUNT;
    return findFollower(request) != null
        && session.getSizeBytes() <= maxPartitionCount * SessionEntry.estimateBytes("");
  }

  private FetchSession createSession(FetchRequest request, FetchOrigin fetcher) {
    Broker follower = findFollower(request);
    boolean isFollower = follower != null;
    boolean isFull =
        sessions.size() - followerSessions.countSessions() >= maxConsumerSessionCount
            || !hasMemoryFor(request);
    if (request.sessionEpoch() == FINAL_EPOCH
        || (isFull && !isFollower)
        // A follower that this broker does not know yet gets its session once it does.
        || (!isFollower && request.getSenderId() >= 0)) {
      return new FetchSession(
          FetchSession.NO_SESSION_ID, request, fetcher, replicas, reader, memory, followerWaitMs);
    }
    FetchSession session;
    synchronized (this) {
      do {
        session =
            new FetchSession(
                random.nextInt(1, Integer.MAX_VALUE),
                request,
                fetcher,
                replicas,
                reader,
                memory,
                followerWaitMs);
      } while (sessions.putIfAbsent(session.getId(), session) != null);
    }
    if (follower != null) {
      followerSessions.addSession(session, follower.epoch()).forEach(this::removeSession);
    }
    return session;
  }

  private @Nullable Broker findFollower(FetchRequest request) {
    return request.getSenderId() < 0
        ? null
        : replicas.getBroker().getImage().getBroker(request.getSenderId());
  }

  private void removeSession(FetchSession session) {
    sessions.remove(session.getId(), session);
    followerSessions.removeSession(session);
    session.close();
  }
}
