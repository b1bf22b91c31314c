package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.message.group.TopicPartitions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Acknowledges records and acquires further ones, for the partitions of a share session. */
@Schema(api = ApiKey.SHARE_FETCH, minVersion = 1, maxVersion = 2, flexibleSince = 0)
public record ShareFetchRequest(
    @Field(defaultValue = "null") @Nullable String groupId,
    @Nullable String memberId,
    int shareSessionEpoch,
    int maxWaitMs,
    int minBytes,
    @Field(defaultValue = "2147483647") int maxBytes,
    int maxRecords,
    int batchSize,
    @Field(since = 2) byte shareAcquireMode,
    @Field(since = 2) boolean isRenewAck,
    List<AcknowledgedTopic> topics,
    List<TopicPartitions> forgottenTopics)
    implements Request<ShareFetchResponse> {
  public static final int INITIAL_EPOCH = 0;
  public static final int FINAL_EPOCH = -1;

  /** The mode in which {@code maxRecords} also applies inside a batch. */
  public static final byte RECORD_LIMIT_MODE = 1;
}
