package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The API versions and features of a listener. */
@Schema(api = ApiKey.API_VERSIONS, maxVersion = 5, flexibleSince = 3)
public record ApiVersionsResponse(
    short errorCode,
    List<ApiVersion> apiKeys,
    @Field(since = 1) int throttleTimeMs,
    @Field(since = 3, tag = 0) List<SupportedFeature> supportedFeatures,
    @Field(since = 3, tag = 1, defaultValue = "-1") long finalizedFeaturesEpoch,
    @Field(since = 3, tag = 2) List<FinalizedFeature> finalizedFeatures,
    @Field(since = 3, tag = 3) boolean zkMigrationReady)
    implements Response {
  /** The version range of one API. */
  public record ApiVersion(short apiKey, short minVersion, short maxVersion) {}

  /** The levels of a feature that the node can run. */
  public record SupportedFeature(String name, short minVersion, short maxVersion) {}

  /** The level of a feature that the cluster runs. The maximum comes first. */
  public record FinalizedFeature(String name, short maxVersionLevel, short minVersionLevel) {}
}
