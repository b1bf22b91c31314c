package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The outcome for each added or verified partition. */
@Schema(api = ApiKey.ADD_PARTITIONS_TO_TXN, maxVersion = 5, flexibleSince = 3)
public record AddPartitionsToTxnResponse(
    int throttleTimeMs,
    @Field(since = 4) short errorCode,
    @Field(since = 4) List<Transaction> resultsByTransaction,
    @Field(until = 3) List<Topic> resultsByTopicV3AndBelow)
    implements Response {
  /** The outcomes for one producer. */
  public record Transaction(String transactionalId, List<Topic> topicResults) {}

  /** The outcomes in one topic. */
  public record Topic(String name, List<Partition> resultsByPartition) {}

  /** The outcome for one partition. */
  public record Partition(int partitionIndex, short partitionErrorCode) {}
}
