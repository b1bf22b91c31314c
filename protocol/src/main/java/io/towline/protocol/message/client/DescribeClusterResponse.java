package io.towline.protocol.message.client;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster's id and nodes. */
@Schema(api = ApiKey.DESCRIBE_CLUSTER, maxVersion = 2, flexibleSince = 0)
public record DescribeClusterResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    @Field(since = 1, defaultValue = "1") byte endpointType,
    String clusterId,
    @Field(defaultValue = "-1") int controllerId,
    List<Broker> brokers,
    @Field(defaultValue = "-2147483648") int clusterAuthorizedOperations)
    implements Response {
  /** A broker or controller. */
  public record Broker(
      int brokerId,
      String host,
      int port,
      @Field(defaultValue = "null") @Nullable String rack,
      @Field(since = 2) boolean isFenced) {}
}
