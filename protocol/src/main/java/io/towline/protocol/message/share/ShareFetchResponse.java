package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Records;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Acquired records, and the results of the acknowledgements. */
@Schema(api = ApiKey.SHARE_FETCH, minVersion = 1, maxVersion = 2, flexibleSince = 0)
public record ShareFetchResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    int acquisitionLockTimeoutMs,
    List<Topic> responses,
    List<FetchResponse.NodeEndpoint> nodeEndpoints)
    implements Response {
  public int countRecordBytes() {
    return responses.stream()
        .flatMap(topic -> topic.partitions().stream())
        .mapToInt(partition -> partition.records().sizeBytes())
        .sum();
  }

  public record Topic(Uuid topicId, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      short acknowledgeErrorCode,
      @Field(defaultValue = "null") @Nullable String acknowledgeErrorMessage,
      CurrentLeader currentLeader,
      Records records,
      List<AcquiredRecords> acquiredRecords) {}
}
