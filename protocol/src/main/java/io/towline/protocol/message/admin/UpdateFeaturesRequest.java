package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Changes finalized feature levels, all or none. */
@Schema(api = ApiKey.UPDATE_FEATURES, maxVersion = 2, flexibleSince = 0)
public record UpdateFeaturesRequest(
    @Field(defaultValue = "60000") int timeoutMs,
    List<Update> featureUpdates,
    @Field(since = 1) boolean validateOnly)
    implements Request<UpdateFeaturesResponse> {
  public static final byte UPGRADE = 1;
  public static final byte SAFE_DOWNGRADE = 2;
  public static final byte UNSAFE_DOWNGRADE = 3;

  /** The new level of one feature. */
  public record Update(
      String feature,
      short maxVersionLevel,
      @Field(until = 0) boolean allowDowngrade,
      @Field(since = 1, defaultValue = "1") byte upgradeType) {}
}
