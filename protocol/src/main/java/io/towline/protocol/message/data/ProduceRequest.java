package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends one record batch to each listed partition.
 *
 * @param acks 0 for no response, 1 for the leader alone, -1 for all in-sync replicas
 */
@Schema(api = ApiKey.PRODUCE, minVersion = 3, maxVersion = 13, flexibleSince = 9)
public record ProduceRequest(
    @Field(defaultValue = "null") @Nullable String transactionalId,
    short acks,
    int timeoutMs,
    List<Topic> topicData)
    implements Request<ProduceResponse> {
  /** A topic, identified by name until version 12 and by id afterwards. */
  public record Topic(
      @Field(until = 12) String name,
      @Field(since = 13) Uuid topicId,
      List<Partition> partitionData) {}

  /** The batch for one partition. */
  public record Partition(int index, @Nullable Records records) {}
}
