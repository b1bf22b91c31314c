package io.towline.broker.produce;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Produce request that may be from kafkajs, with its batches' headers before any append. */
public final class KafkajsRequest {
  /** The latest Produce version of kafkajs. */
  static final int LAST_VERSION = 7;

  record Batch(String topic, ProduceRequest.Partition data, int sizeBytes, boolean isIdempotent) {}

  private final ProduceRequest request;
  private final short version;
  private final List<List<ByteBuffer>> headers;

  private KafkajsRequest(ProduceRequest request, short version) {
    this.request = request;
    this.version = version;
    headers =
        request.topicData().stream()
            .map(topic -> topic.partitionData().stream().map(KafkajsRequest::copyHeader).toList())
            .toList();
  }

  /** Returns null unless {@code request} expects a response and is encoded as kafkajs does it. */
  public static @Nullable KafkajsRequest tryCreate(ProduceRequest request, short version) {
    return version <= LAST_VERSION
            && request.acks() != 0
            && request.topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .allMatch(partition -> hasKafkajsHeader(partition.records()))
        ? new KafkajsRequest(request, version)
        : null;
  }

  short getVersion() {
    return version;
  }

  int getTimeoutMs() {
    return request.timeoutMs();
  }

  /** Returns the batch at the given positions of the request, as its client sent it. */
  Batch extractBatch(int topicSlot, int slot) {
    ProduceRequest.Topic topic = request.topicData().get(topicSlot);
    ProduceRequest.Partition partition = topic.partitionData().get(slot);
    ByteBuffer header = headers.get(topicSlot).get(slot);
    ByteBuffer body =
        requireNonNull(partition.records()).toBuffer().position(RecordBatch.HEADER_BYTES);
    var original =
        new ProduceRequest.Partition(partition.index(), Records.concatenate(List.of(header, body)));
    return new Batch(
        topic.name(), original, body.limit(), header.getLong(RecordBatch.PRODUCER_ID_INDEX) >= 0);
  }

  /** Returns this request with only {@code batches}. */
  ProduceRequest createRequest(List<Batch> batches) {
    var partitionsByTopic = new LinkedHashMap<String, List<ProduceRequest.Partition>>();
    batches.forEach(batch ->
        partitionsByTopic.computeIfAbsent(batch.topic, _ -> new ArrayList<>()).add(batch.data));
    return new ProduceRequest(
        request.transactionalId(),
        request.acks(),
        request.timeoutMs(),
        partitionsByTopic.entrySet().stream()
            .map(entry -> new ProduceRequest.Topic(entry.getKey(), Uuid.ZERO, entry.getValue()))
            .toList());
  }

  /**
   * Java clients send the leader epoch -1. Other clients than kafkajs send the producer epoch -1
   * unless they are idempotent, and Sarama sends the maximum timestamp -1.
   */
  private static boolean hasKafkajsHeader(@Nullable Records records) {
    if (records == null || records.sizeBytes() < RecordBatch.HEADER_BYTES) {
      return false;
    }
    ByteBuffer bytes = records.toBuffer();
    return bytes.getInt(RecordBatch.LEADER_EPOCH_INDEX) == 0
        && bytes.getShort(RecordBatch.PRODUCER_EPOCH_INDEX) >= 0
        && bytes.getLong(RecordBatch.MAX_TIMESTAMP_INDEX) != -1;
  }

  private static ByteBuffer copyHeader(ProduceRequest.Partition partition) {
    var header = new byte[RecordBatch.HEADER_BYTES];
    requireNonNull(partition.records()).toBuffer().get(header);
    return ByteBuffer.wrap(header);
  }
}
