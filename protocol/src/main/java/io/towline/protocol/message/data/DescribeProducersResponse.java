package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link DescribeProducersRequest}. */
@Schema(api = ApiKey.DESCRIBE_PRODUCERS, flexibleSince = 0)
public record DescribeProducersResponse(int throttleTimeMs, List<Topic> topics)
    implements Response {
  /** The results in one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** The producers of one partition. */
  public record Partition(
      int partitionIndex,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      List<Producer> activeProducers) {}

  /** One producer's last write. */
  public record Producer(
      long producerId,
      int producerEpoch,
      @Field(defaultValue = "-1") int lastSequence,
      @Field(defaultValue = "-1") long lastTimestamp,
      int coordinatorEpoch,
      @Field(defaultValue = "-1") long currentTxnStartOffset) {}
}
