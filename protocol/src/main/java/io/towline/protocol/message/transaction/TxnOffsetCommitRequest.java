package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Saves a group's positions as part of a transaction. Version 5 implies AddOffsetsToTxn. */
@Schema(api = ApiKey.TXN_OFFSET_COMMIT, maxVersion = 6, flexibleSince = 3)
public record TxnOffsetCommitRequest(
    String transactionalId,
    String groupId,
    long producerId,
    short producerEpoch,
    @Field(since = 3, defaultValue = "-1") int generationIdOrMemberEpoch,
    @Field(since = 3) String memberId,
    @Field(since = 3, defaultValue = "null") @Nullable String groupInstanceId,
    List<Topic> topics)
    implements Request<TxnOffsetCommitResponse> {
  /** The positions in one topic. */
  public record Topic(
      @Field(until = 5) String name, @Field(since = 6) Uuid topicId, List<Partition> partitions) {}

  /** The position in one partition. */
  public record Partition(
      int partitionIndex,
      long committedOffset,
      @Field(since = 2, defaultValue = "-1") int committedLeaderEpoch,
      @Nullable String committedMetadata) {}
}
