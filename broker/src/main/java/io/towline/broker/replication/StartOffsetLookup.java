package io.towline.broker.replication;

import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
     * @param producers empty after any failure, as without {@code Read} on the topic
     */
    void accept(long startOffset, List<DescribeProducersResponse.Producer> producers);
  }

  private record Key(String topic, int index) {}

  private final Map<String, ListOffsetsRequest.Topic> topics = new LinkedHashMap<>();
  private final Map<Key, Callback> callbacks = new LinkedHashMap<>();

  void addPartition(String topic, FetchRequest.Partition position, Callback callback) {
    topics
        .computeIfAbsent(topic, _ -> new ListOffsetsRequest.Topic(topic, new ArrayList<>()))
        .partitions()
        .add(
            new ListOffsetsRequest.Partition(
                position.partition(), position.currentLeaderEpoch(), ListOffsetsRequest.EARLIEST));
    callbacks.put(new Key(topic, position.partition()), callback);
  }

  /**
   * Runs each partition's callback and then {@code completion}, on the thread of {@code sender}.
   */
  void sendRequest(RequestSender sender, int brokerId, int timeoutMs, Runnable completion) {
    var request =
        new ListOffsetsRequest(brokerId, (byte) 0, List.copyOf(topics.values()), timeoutMs);
    Futures.handleResult(
        sender.send(request, VERSIONS, timeoutMs),
        (response, _) -> {
          if (response == null) {
            runCallbacks(Map.of(), Map.of(), completion);
          } else {
            describeProducers(sender, timeoutMs, readOffsets(response), completion);
          }
        });
  }

  /** Follows ListOffsets, so that the answer covers all batches below {@code offsets}. */
  private void describeProducers(
      RequestSender sender, int timeoutMs, Map<Key, Long> offsets, Runnable completion) {
    var request =
        new DescribeProducersRequest(
            topics.values().stream()
                .map(topic ->
                    new DescribeProducersRequest.Topic(
                        topic.name(),
                        topic.partitions().stream()
                            .mapToInt(ListOffsetsRequest.Partition::partitionIndex)
                            .toArray()))
                .toList());
    Futures.handleResult(
        sender.send(request, VersionRange.atLeast(0), timeoutMs),
        (response, _) ->
            runCallbacks(
                offsets, response == null ? Map.of() : readProducers(response), completion));
  }

  private void runCallbacks(
      Map<Key, Long> offsets,
      Map<Key, List<DescribeProducersResponse.Producer>> producers,
      Runnable completion) {
    callbacks.forEach((key, callback) ->
        callback.accept(offsets.getOrDefault(key, -1L), producers.getOrDefault(key, List.of())));
    completion.run();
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

  private static Map<Key, Long> readOffsets(ListOffsetsResponse response) {
    var offsets = new HashMap<Key, Long>();
    for (ListOffsetsResponse.Topic topic : response.topics()) {
      for (ListOffsetsResponse.Partition partition : topic.partitions()) {
        if (partition.errorCode() == ErrorCode.NONE.code()) {
          offsets.put(new Key(topic.name(), partition.partitionIndex()), partition.offset());
        }
      }
    }
    return offsets;
  }
}
