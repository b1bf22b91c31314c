package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link AlterClientQuotasRequest}. */
@Schema(api = ApiKey.ALTER_CLIENT_QUOTAS, maxVersion = 1, flexibleSince = 1)
public record AlterClientQuotasResponse(int throttleTimeMs, List<Entry> entries)
    implements Response {
  /** The outcome for one entity. */
  public record Entry(
      short errorCode, @Nullable String errorMessage, List<QuotaEntityPart> entity) {}
}
