package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareFetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.ShareAcknowledgement;
import io.towline.testkit.history.Event.ShareDelivery;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Acquires and acknowledges the share group's records at one broker, whatever its role. Unlike a
 * stock client, it knows when the request for each record started.
 */
final class ShareFetcher implements Client {
  private static final List<TopicPartition> PARTITIONS = DataTopics.listPartitions(DataTopic.PLAIN);
  private static final int VERSION = 2;
  private static final int MAX_WAIT_MS = 200;
  private static final int MAX_RECORD_COUNT = 200;
  private static final int MAX_HOLD_MS = 200;
  private static final int RECORDS_PER_RELEASE = 10;

  private record HeldRecord(int partitionIndex, ShareDelivery delivery, byte acknowledgeType) {}

  private final HistoryWriter history;
  private final String memberId;
  private final Uuid topicId;
  private final NodeChannel channel;
  private final List<HeldRecord> heldRecords = new ArrayList<>();
  private int sessionEpoch = ShareFetchRequest.INITIAL_EPOCH;

  ShareFetcher(int brokerId, int index, Uuid topicId, Target target, HistoryWriter history) {
    this.history = history;
    this.topicId = topicId;
    memberId = new Uuid(brokerId, index).toString();
    channel = target.createChannel(brokerId, Target.REQUEST_TIMEOUT);
  }

  @Override
  public void runStep() {
    var random = ThreadLocalRandom.current();
    var request =
        new ShareFetchRequestBuilder()
            .setGroupId(ShareLoad.GROUP_ID)
            .setMemberId(memberId)
            .setShareSessionEpoch(sessionEpoch)
            .setMaxWaitMs(MAX_WAIT_MS)
            .setMaxRecords(random.nextInt(1, MAX_RECORD_COUNT))
            .setBatchSize(MAX_RECORD_COUNT)
            .setShareAcquireMode(random.nextBoolean() ? ShareFetchRequest.RECORD_LIMIT_MODE : 0)
            .setTopics(List.of(buildAcknowledgements()))
            .build();
    long startMicros = history.getTimeMicros();
    var response =
        channel.send(request, VERSION).filter(reply -> reply.errorCode() == ErrorCode.NONE.code());
    long endMicros = history.getTimeMicros();
    List<ShareFetchResponse.Partition> results =
        response.stream()
            .flatMap(reply -> reply.responses().stream())
            .flatMap(topic -> topic.partitions().stream())
            .toList();
    recordAcknowledgements(results, startMicros, endMicros);
    results.forEach(result -> recordDeliveries(result, startMicros, endMicros));
    sessionEpoch = response.isPresent() ? sessionEpoch + 1 : ShareFetchRequest.INITIAL_EPOCH;
    Waits.sleep(Duration.ofMillis(random.nextInt(MAX_HOLD_MS)));
  }

  @Override
  public void close() {
    channel.close();
  }

  private AcknowledgedTopic buildAcknowledgements() {
    return new AcknowledgedTopic(
        topicId,
        PARTITIONS.stream()
            .map(partition ->
                new AcknowledgedTopic.Partition(
                    partition.partition(),
                    heldRecords.stream()
                        .filter(held -> held.partitionIndex() == partition.partition())
                        .map(held ->
                            new AcknowledgementBatch(
                                held.delivery().offset(),
                                held.delivery().offset(),
                                new byte[] {held.acknowledgeType()}))
                        .sorted(Comparator.comparingLong(AcknowledgementBatch::firstOffset))
                        .toList()))
            .toList());
  }

  private void recordAcknowledgements(
      List<ShareFetchResponse.Partition> results, long startMicros, long endMicros) {
    Set<Integer> confirmedIndexes =
        results.stream()
            .filter(result -> result.acknowledgeErrorCode() == ErrorCode.NONE.code())
            .map(ShareFetchResponse.Partition::partitionIndex)
            .collect(Collectors.toSet());
    for (HeldRecord held : heldRecords) {
      history.append(
          new ShareAcknowledgement(
              held.delivery(),
              held.acknowledgeType() != AcknowledgementBatch.RELEASE,
              confirmedIndexes.contains(held.partitionIndex()),
              startMicros,
              endMicros));
    }
    heldRecords.clear();
  }

  private void recordDeliveries(
      ShareFetchResponse.Partition result, long startMicros, long endMicros) {
    String partition = PARTITIONS.get(result.partitionIndex()).toString();
    for (AcquiredRecords acquired : result.acquiredRecords()) {
      List<RecordBatch> batches = RecordBatch.split(result.records().toBuffer());
      for (long offset = acquired.firstOffset(); offset <= acquired.lastOffset(); offset++) {
        var delivery = new ShareDelivery(memberId, partition, offset, startMicros, endMicros);
        if (batches.stream()
            .noneMatch(batch ->
                batch.baseOffset() <= delivery.offset() && delivery.offset() < batch.endOffset())) {
          history.appendFailure(memberId, "The response has no batch for " + delivery);
        }
        history.append(delivery);
        heldRecords.add(
            new HeldRecord(
                result.partitionIndex(), delivery, drawAcknowledgeType(acquired.deliveryCount())));
      }
    }
  }

  /** Releases only first deliveries, so that no record reaches the delivery count limit. */
  private static byte drawAcknowledgeType(int deliveryCount) {
    var random = ThreadLocalRandom.current();
    if (deliveryCount == 1 && random.nextInt(RECORDS_PER_RELEASE) == 0) {
      return AcknowledgementBatch.RELEASE;
    }
    return random.nextBoolean() ? AcknowledgementBatch.ACCEPT : AcknowledgementBatch.REJECT;
  }
}
