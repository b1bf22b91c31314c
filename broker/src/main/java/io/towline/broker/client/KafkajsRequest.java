package io.towline.broker.client;

import io.towline.protocol.Records;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Recognizes the encoding of the Produce requests of kafkajs. */
public final class KafkajsRequest {
  /** The latest Produce version of kafkajs. */
  public static final int LAST_VERSION = 7;

  private KafkajsRequest() {}

  /** Whether {@code request} expects a response and is encoded as kafkajs does it. */
  static boolean hasKafkajsEncoding(ProduceRequest request, short version) {
    return hasSharedEncoding(request, version, /* hasMaxTimestamp= */ true);
  }

  /** Whether {@code request} differs from one of kafkajs only as Sarama's does. */
  static boolean hasSaramaEncoding(ProduceRequest request, short version) {
    return hasSharedEncoding(request, version, /* hasMaxTimestamp= */ false);
  }

  private static boolean hasSharedEncoding(
      ProduceRequest request, short version, boolean hasMaxTimestamp) {
    return version <= LAST_VERSION
        && request.acks() != 0
        && request.topicData().stream()
            .flatMap(topic -> topic.partitionData().stream())
            .allMatch(partition -> hasSharedHeader(partition.records(), hasMaxTimestamp));
  }

  /**
   * Java clients send the leader epoch -1. Other clients than kafkajs send the producer epoch -1
   * unless they are idempotent, and Sarama sends the maximum timestamp -1.
   */
  private static boolean hasSharedHeader(@Nullable Records records, boolean hasMaxTimestamp) {
    if (records == null || records.sizeBytes() < RecordBatch.HEADER_BYTES) {
      return false;
    }
    ByteBuffer bytes = records.toBuffer();
    return bytes.getInt(RecordBatch.LEADER_EPOCH_INDEX) == 0
        && bytes.getShort(RecordBatch.PRODUCER_EPOCH_INDEX) >= 0
        && (bytes.getLong(RecordBatch.MAX_TIMESTAMP_INDEX) != -1) == hasMaxTimestamp;
  }
}
