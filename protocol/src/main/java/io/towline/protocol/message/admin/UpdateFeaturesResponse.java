package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link UpdateFeaturesRequest}. */
@Schema(api = ApiKey.UPDATE_FEATURES, maxVersion = 2, flexibleSince = 0)
public record UpdateFeaturesResponse(
    int throttleTimeMs,
    short errorCode,
    @Nullable String errorMessage,
    @Field(until = 1) List<Result> results)
    implements Response {
  /** The outcome for one feature. */
  public record Result(String feature, short errorCode, @Nullable String errorMessage) {}
}
