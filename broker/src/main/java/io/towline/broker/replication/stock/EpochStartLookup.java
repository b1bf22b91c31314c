package io.towline.broker.replication.stock;

import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.storage.EpochCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks a stock leader for the ends of epochs, until each {@link EpochStartSearch} has ended. */
final class EpochStartLookup {
  /** Earlier versions lack the replica id. */
  private static final VersionRange VERSIONS = VersionRange.atLeast(3);

  private record Key(String topic, int index) {}

  private record Query(int currentLeaderEpoch, EpochStartSearch search, Runnable callback) {}

  private final Map<Key, Query> queries = new LinkedHashMap<>();

  /**
   * Adds a partition, whose {@code callback} runs once {@code search} is complete or has failed.
   */
  void addPartition(
      String topic, FetchRequest.Partition position, EpochStartSearch search, Runnable callback) {
    queries.put(
        new Key(topic, position.partition()),
        new Query(position.currentLeaderEpoch(), search, callback));
  }

  boolean isEmpty() {
    return queries.isEmpty();
  }

  /**
   * Runs each partition's callback and then {@code completion}, on the thread of {@code sender}.
   */
  void sendRequests(RequestSender sender, int brokerId, int timeoutMs, Runnable completion) {
    if (queries.isEmpty()) {
      completion.run();
      return;
    }
    Futures.handleResult(
        sender.send(createRequest(brokerId), VERSIONS, timeoutMs),
        (response, _) -> {
          applyEpochEnds(response == null ? Map.of() : readEpochEnds(response));
          sendRequests(sender, brokerId, timeoutMs, completion);
        });
  }

  private OffsetForLeaderEpochRequest createRequest(int brokerId) {
    var topics = new LinkedHashMap<String, OffsetForLeaderEpochRequest.Topic>();
    queries.forEach((key, query) ->
        topics
            .computeIfAbsent(
                key.topic, name -> new OffsetForLeaderEpochRequest.Topic(name, new ArrayList<>()))
            .partitions()
            .add(
                new OffsetForLeaderEpochRequest.Partition(
                    key.index, query.currentLeaderEpoch, query.search.getRequestedEpoch())));
    return new OffsetForLeaderEpochRequest(brokerId, List.copyOf(topics.values()));
  }

  private void applyEpochEnds(Map<Key, EpochCache.EpochEnd> ends) {
    new LinkedHashMap<>(queries)
        .forEach((key, query) -> {
          EpochCache.EpochEnd end = ends.get(key);
          if (end != null) {
            query.search.applyEpochEnd(end);
          }
          if (end == null || query.search.isComplete()) {
            queries.remove(key);
            query.callback.run();
          }
        });
  }

  private static Map<Key, EpochCache.EpochEnd> readEpochEnds(
      OffsetForLeaderEpochResponse response) {
    var ends = new HashMap<Key, EpochCache.EpochEnd>();
    for (OffsetForLeaderEpochResponse.Topic topic : response.topics()) {
      for (OffsetForLeaderEpochResponse.Partition partition : topic.partitions()) {
        if (partition.errorCode() == ErrorCode.NONE.code()) {
          ends.put(
              new Key(topic.topic(), partition.partition()),
              new EpochCache.EpochEnd(partition.leaderEpoch(), partition.endOffset()));
        }
      }
    }
    return ends;
  }
}
