package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.TopicPartitions;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.ShareFetchRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** The share sessions of a broker. Refusals are {@link ApiException}s. */
final class ShareSessions {
  private static final int SESSION_BYTES = 1_024;
  private static final int PARTITION_BYTES = 256;

  private record Key(String groupId, String memberId) {}

  private final MemoryPool pool;
  private final int maxCount;
  private final BiFunction<String, String, ShareSession> sessionFactory;
  private final Map<Key, ShareSession> sessions = new HashMap<>();

  /** {@code sessionFactory} takes a group id and a member id. */
  ShareSessions(
      MemoryPool pool, int maxCount, BiFunction<String, String, ShareSession> sessionFactory) {
    this.pool = pool;
    this.maxCount = maxCount;
    this.sessionFactory = sessionFactory;
  }

  /**
   * Starts a session without partitions among {@code connectionSessions}. It keeps the locks of the
   * member's previous one, whose records the member may still process.
   */
  ShareSession openSession(
      String groupId,
      String memberId,
      Set<ShareSession> connectionSessions,
      long connectionTimeMs) {
    var key = new Key(groupId, memberId);
    if (!sessions.containsKey(key) && sessions.size() >= maxCount) {
      throw new ApiException(
          ErrorCode.SHARE_SESSION_LIMIT_REACHED,
          "The broker has %s=%d sessions."
              .formatted(ShareSettings.MAX_SESSION_COUNT.name(), maxCount));
    }
    ShareSession session =
        sessions.computeIfAbsent(key, _ -> sessionFactory.apply(groupId, memberId));
    requireCurrentConnection(session, connectionTimeMs);
    session.connectionTimeMs = connectionTimeMs;
    session.cancelFetch();
    session.partitionIds.clear();
    session.siblings.remove(session);
    session.siblings = connectionSessions;
    connectionSessions.add(session);
    session.epoch = 1;
    return session;
  }

  /** Returns the session of a later request, and advances its epoch. */
  ShareSession continueSession(String groupId, String memberId, int epoch, long connectionTimeMs) {
    ShareSession session = sessions.get(new Key(groupId, memberId));
    if (session == null && epoch != ShareFetchRequest.INITIAL_EPOCH) {
      throw new ApiException(ErrorCode.SHARE_SESSION_NOT_FOUND);
    }
    if (session == null || (epoch != session.epoch && epoch != ShareFetchRequest.FINAL_EPOCH)) {
      throw new ApiException(ErrorCode.INVALID_SHARE_SESSION_EPOCH);
    }
    if (epoch == ShareFetchRequest.FINAL_EPOCH) {
      requireCurrentConnection(session, connectionTimeMs);
    }
    session.cancelFetch();
    session.epoch = session.epoch == Integer.MAX_VALUE ? 1 : session.epoch + 1;
    return session;
  }

  /**
   * A first or final request fits any session, so a delayed one would release a later one's locks.
   */
  private static void requireCurrentConnection(ShareSession session, long connectionTimeMs) {
    if (connectionTimeMs < session.connectionTimeMs) {
      throw new ApiException(
          ErrorCode.INVALID_SHARE_SESSION_EPOCH,
          "memberId=%s has opened a session on a newer connection.".formatted(session.memberId));
    }
  }

  /** Applies the additions and removals of {@code request}. A refusal closes the session. */
  void updatePartitions(ShareSession session, ShareFetchRequest request) {
    for (AcknowledgedTopic topic : request.topics()) {
      topic
          .partitions()
          .forEach(partition ->
              session.partitionIds.add(
                  new PartitionId(topic.topicId(), partition.partitionIndex())));
    }
    for (TopicPartitions topic : request.forgottenTopics()) {
      Arrays.stream(topic.partitions())
          .forEach(index -> session.partitionIds.remove(new PartitionId(topic.topicId(), index)));
    }
    long sizeBytes =
        SESSION_BYTES
            + GroupMemory.estimateBytes(session.groupId)
            + (long) PARTITION_BYTES
                * Math.max(session.partitionIds.size(), session.attached.size());
    if (sizeBytes <= session.reservedBytes) {
      pool.release(session.reservedBytes - sizeBytes);
    } else if (!pool.tryReserve(sizeBytes - session.reservedBytes)) {
      closeSession(session);
      throw new ApiException(
          ErrorCode.SHARE_SESSION_LIMIT_REACHED,
          "The broker's groups have reached towline.group.memory.bytes=%d."
              .formatted(pool.getLimitBytes()));
    }
    session.reservedBytes = sizeBytes;
  }

  void closeSession(ShareSession session) {
    if (!session.isClosed) {
      session.isClosed = true;
      session.cancelFetch();
      sessions.remove(new Key(session.groupId, session.memberId));
      session.siblings.remove(session);
      pool.release(session.reservedBytes);
      List.copyOf(session.attached).forEach(partition -> partition.detachSession(session));
    }
  }
}
