package io.towline.broker.replication;

import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Asks a stock leader for its start offsets, which it omits from OFFSET_OUT_OF_RANGE. */
final class StartOffsetLookup {
  /** Earlier versions lack the leader epoch. */
  private static final VersionRange VERSIONS = VersionRange.atLeast(4);

  private record Key(String topic, int index) {}

  private final Map<String, ListOffsetsRequest.Topic> topics = new LinkedHashMap<>();
  private final Map<Key, LongConsumer> callbacks = new LinkedHashMap<>();

  /**
   * Adds a partition, whose {@code callback} receives the start offset, or -1 after any failure.
   */
  void addPartition(String topic, FetchRequest.Partition position, LongConsumer callback) {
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
          Map<Key, Long> offsets = response == null ? Map.of() : readOffsets(response);
          callbacks.forEach((key, callback) -> callback.accept(offsets.getOrDefault(key, -1L)));
          completion.run();
        });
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
