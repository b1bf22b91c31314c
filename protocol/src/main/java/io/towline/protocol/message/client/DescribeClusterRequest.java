package io.towline.protocol.message.client;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Asks for the brokers (endpoint type 1) or the controllers (endpoint type 2). */
@Schema(api = ApiKey.DESCRIBE_CLUSTER, maxVersion = 2, flexibleSince = 0)
public record DescribeClusterRequest(
    boolean includeClusterAuthorizedOperations,
    @Field(since = 1, defaultValue = "1") byte endpointType,
    @Field(since = 2) boolean includeFencedBrokers)
    implements Request<DescribeClusterResponse> {
  public static final byte BROKER_ENDPOINT_TYPE = 1;
  public static final byte CONTROLLER_ENDPOINT_TYPE = 2;
}
