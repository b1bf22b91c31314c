package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a transactional id.
 *
 * @param previousProducerId the {@code producerId} of the preceding record
 * @param nextProducerId replaces {@code producerId}, whose epochs are exhausted, once the markers
 *     are written
 * @param topics null only in the state Empty
 */
@Schema(maxVersion = 1, flexibleSince = 1)
public record TransactionValue(
    long producerId,
    short producerEpoch,
    int timeoutMs,
    byte state,
    @Nullable List<Topic> topics,
    long updateTimestamp,
    long startTimestamp,
    @Field(since = 1, tag = 0, defaultValue = "-1") long previousProducerId,
    @Field(since = 1, tag = 1, defaultValue = "-1") long nextProducerId,
    @Field(since = 1, tag = 2) short clientTransactionVersion) {
  /** The transaction's partitions in one topic. */
  public record Topic(String name, int[] partitions) {}
}
