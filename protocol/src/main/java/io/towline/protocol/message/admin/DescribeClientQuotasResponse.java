package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link DescribeClientQuotasRequest}. */
@Schema(api = ApiKey.DESCRIBE_CLIENT_QUOTAS, maxVersion = 1, flexibleSince = 1)
public record DescribeClientQuotasResponse(
    int throttleTimeMs,
    short errorCode,
    @Nullable String errorMessage,
    @Nullable List<Entry> entries)
    implements Response {
  /** An entity and its quotas. */
  public record Entry(List<QuotaEntityPart> entity, List<Value> values) {}

  /** One quota. */
  public record Value(String key, double value) {}
}
