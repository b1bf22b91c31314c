package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.RegisterRead;
import io.towline.testkit.history.Event.TransactionalOffset;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Asks one broker for the committed offsets of every group that it claims to coordinate. */
final class OffsetReader implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int OFFSET_FETCH_VERSION = 7;

  private final HistoryWriter history;
  private final int brokerId;
  private final List<String> groupIds;
  private final NodeChannel channel;

  OffsetReader(int brokerId, List<String> groupIds, Target target, HistoryWriter history) {
    this.history = history;
    this.brokerId = brokerId;
    this.groupIds = groupIds;
    channel = target.createChannel(brokerId, Target.REQUEST_TIMEOUT);
  }

  @Override
  public void runStep() {
    groupIds.forEach(this::recordOffsets);
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    channel.close();
  }

  /** Records the offsets of {@code groupId}, and returns whether the broker gave all of them. */
  boolean recordOffsets(String groupId) {
    return TransactionLoad.TRANSACTIONAL_IDS.contains(groupId)
        ? recordStableOffset(groupId)
        : recordConsumerOffsets(groupId);
  }

  private boolean recordConsumerOffsets(String groupId) {
    List<TopicPartition> partitions = DataTopics.listPartitions(DataTopic.PLAIN);
    long startMicros = history.getTimeMicros();
    var replies = fetchOffsets(groupId, partitions, /* requireStable= */ false);
    long endMicros = history.getTimeMicros();
    for (OffsetFetchResponse.Partition reply : replies) {
      long offset = reply.committedOffset();
      history.append(
          new RegisterRead(
              GroupMember.formatRegister(groupId, partitions.get(reply.partitionIndex())),
              offset < 0 ? RegisterRead.UNSET : Long.toString(offset),
              brokerId,
              startMicros,
              endMicros));
    }
    return replies.size() == partitions.size();
  }

  private boolean recordStableOffset(String groupId) {
    List<TopicPartition> partitions = List.of(TransactionLoad.PARTITIONS.getFirst());
    long startMicros = history.getTimeMicros();
    var replies = fetchOffsets(groupId, partitions, /* requireStable= */ true);
    for (OffsetFetchResponse.Partition reply : replies) {
      long transactionNumber = Math.max(0, reply.committedOffset());
      history.append(new TransactionalOffset(groupId, transactionNumber, brokerId, startMicros));
    }
    return !replies.isEmpty();
  }

  /** Returns the results without an error. All {@code partitions} belong to one topic. */
  private List<OffsetFetchResponse.Partition> fetchOffsets(
      String groupId, List<TopicPartition> partitions, boolean requireStable) {
    var topic =
        new OffsetFetchRequest.NamedTopic(
            partitions.getFirst().topic(),
            partitions.stream().mapToInt(TopicPartition::partition).toArray());
    var request = new OffsetFetchRequest(groupId, List.of(topic), List.of(), requireStable);
    return channel.send(request, OFFSET_FETCH_VERSION).stream()
        .filter(response -> checkSuccess(groupId, response.errorCode()))
        .flatMap(response -> response.topics().stream())
        .flatMap(result -> result.partitions().stream())
        .filter(reply -> checkSuccess(groupId, reply.errorCode()))
        .toList();
  }

  /** Returns whether {@code errorCode} is NONE, and records an error that is not retriable. */
  private boolean checkSuccess(String groupId, short errorCode) {
    ErrorCode error = ErrorCode.forCode(errorCode);
    if (error != ErrorCode.NONE && !error.isRetriable()) {
      history.appendFailure("OffsetFetch of " + groupId + " on broker " + brokerId, error);
    }
    return error == ErrorCode.NONE;
  }
}
