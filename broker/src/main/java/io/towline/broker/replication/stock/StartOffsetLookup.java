package io.towline.broker.replication.stock;

import io.towline.broker.partition.PartitionId;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Asks a stock leader for its start offsets and producers, which it omits from OFFSET_OUT_OF_RANGE.
 */
final class StartOffsetLookup {
  /** Earlier versions lack the leader epoch. */
  private static final VersionRange VERSIONS = VersionRange.atLeast(4);

  /** Receives one partition's result. */
  interface Callback {
    /**
     * Applies the result.
     *
     * @param startOffset -1 after any failure
     * @param producers empty without {@code Read} on the topic
     */
    void accept(long startOffset, List<DescribeProducersResponse.Producer> producers);
  }

  private record Key(String topic, int index) {}

  private record Query(PartitionId id, int leaderEpoch, Callback callback) {}

  private final Map<Key, Query> queries = new LinkedHashMap<>();
  private final Map<Key, String> problems = new HashMap<>();
  private Map<Key, Long> startOffsets = Map.of();
  private Map<Key, List<DescribeProducersResponse.Producer>> producers = Map.of();

  void addPartition(String topic, PartitionId id, int leaderEpoch, Callback callback) {
    queries.put(new Key(topic, id.index()), new Query(id, leaderEpoch, callback));
  }

  boolean isEmpty() {
    return queries.isEmpty();
  }

  /** Returns why the partition's ListOffsets has failed, from the call of its callback on. */
  Optional<String> findProblem(String topic, int index) {
    return Optional.ofNullable(problems.get(new Key(topic, index)));
  }

  /**
   * Runs each partition's callback and then {@code completion}, on the thread of {@code sender}.
   * The description covers all batches below the start offsets, which precede it, and none from the
   * end offsets on, which follow it.
   */
  void sendRequest(RequestSender sender, int brokerId, int timeoutMs, Runnable completion) {
    Futures.handleResult(
        sender
            .send(
                createOffsetRequest(brokerId, ListOffsetsRequest.EARLIEST, timeoutMs),
                VERSIONS,
                timeoutMs)
            .thenCompose(response -> {
              startOffsets = readOffsets(response);
              return sender.send(createProducerRequest(), VersionRange.atLeast(0), timeoutMs);
            })
            .thenCompose(response -> {
              producers = readProducers(response);
              return sender.send(
                  createOffsetRequest(brokerId, ListOffsetsRequest.LATEST, timeoutMs),
                  VERSIONS,
                  timeoutMs);
            }),
        (response, failure) -> {
          if (response == null) {
            String problem = "the lookup of its start offset failed: " + failure;
            queries.keySet().forEach(key -> problems.putIfAbsent(key, problem));
            // The follower repeats the lookup, since it would never get the description otherwise.
            queries.values().forEach(query -> query.callback.accept(-1, List.of()));
            completion.run();
          } else {
            completeQueries(sender, timeoutMs, readOffsets(response), completion);
          }
        });
  }

  private void completeQueries(
      RequestSender sender, int timeoutMs, Map<Key, Long> endOffsets, Runnable completion) {
    while (!queries.isEmpty()) {
      Key key = queries.keySet().iterator().next();
      Query query = Objects.requireNonNull(queries.remove(key));
      long endOffset = endOffsets.getOrDefault(key, -1L);
      // Without an end offset, the leader epoch may have ended before the description.
      long startOffset = endOffset < 0 ? -1 : startOffsets.getOrDefault(key, -1L);
      List<DescribeProducersResponse.Producer> described = producers.getOrDefault(key, List.of());
      if (startOffset >= 0 && startOffset < endOffset && !described.isEmpty()) {
        new UncommittedBatchScan(query.id, query.leaderEpoch, described, endOffset)
            .sendRequests(
                sender,
                timeoutMs,
                committed -> {
                  query.callback.accept(
                      committed.isPresent() ? startOffset : -1, committed.orElse(List.of()));
                  completeQueries(sender, timeoutMs, endOffsets, completion);
                });
        return;
      }
      query.callback.accept(startOffset, described);
    }
    completion.run();
  }

  private ListOffsetsRequest createOffsetRequest(int brokerId, long timestamp, int timeoutMs) {
    var topics = new ArrayList<ListOffsetsRequest.Topic>();
    groupQueriesByTopic()
        .forEach((topic, group) ->
            topics.add(
                new ListOffsetsRequest.Topic(
                    topic,
                    group.stream()
                        .map(query ->
                            new ListOffsetsRequest.Partition(
                                query.id.index(), query.leaderEpoch, timestamp))
                        .toList())));
    return new ListOffsetsRequest(brokerId, (byte) 0, topics, timeoutMs);
  }

  private DescribeProducersRequest createProducerRequest() {
    var topics = new ArrayList<DescribeProducersRequest.Topic>();
    groupQueriesByTopic()
        .forEach((topic, group) ->
            topics.add(
                new DescribeProducersRequest.Topic(
                    topic, group.stream().mapToInt(query -> query.id.index()).toArray())));
    return new DescribeProducersRequest(topics);
  }

  private Map<String, List<Query>> groupQueriesByTopic() {
    var groups = new LinkedHashMap<String, List<Query>>();
    queries.forEach(
        (key, query) -> groups.computeIfAbsent(key.topic, _ -> new ArrayList<>()).add(query));
    return groups;
  }

  private static Map<Key, List<DescribeProducersResponse.Producer>> readProducers(
      DescribeProducersResponse response) {
    var producers = new HashMap<Key, List<DescribeProducersResponse.Producer>>();
    for (DescribeProducersResponse.Topic topic : response.topics()) {
      for (DescribeProducersResponse.Partition partition : topic.partitions()) {
        producers.put(
            new Key(topic.name(), partition.partitionIndex()), partition.activeProducers());
      }
    }
    return producers;
  }

  private Map<Key, Long> readOffsets(ListOffsetsResponse response) {
    var offsets = new HashMap<Key, Long>();
    for (ListOffsetsResponse.Topic topic : response.topics()) {
      for (ListOffsetsResponse.Partition partition : topic.partitions()) {
        var key = new Key(topic.name(), partition.partitionIndex());
        if (partition.errorCode() == ErrorCode.NONE.code()) {
          offsets.put(key, partition.offset());
        } else {
          problems.putIfAbsent(key, describeError(ErrorCode.forCode(partition.errorCode())));
        }
      }
    }
    return offsets;
  }

  private static String describeError(ErrorCode error) {
    String problem = "ListOffsets for its start offset returned " + error;
    return error == ErrorCode.TOPIC_AUTHORIZATION_FAILED
        ? problem + ". Grant the brokers' principal Describe on the topic"
        : problem;
  }
}
