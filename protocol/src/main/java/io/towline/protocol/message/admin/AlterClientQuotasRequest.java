package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.List;

/** Sets and removes quotas. */
@Schema(api = ApiKey.ALTER_CLIENT_QUOTAS, maxVersion = 1, flexibleSince = 1)
public record AlterClientQuotasRequest(List<Entry> entries, boolean validateOnly)
    implements Request<AlterClientQuotasResponse> {
  /** An entity and the operations on it. */
  public record Entry(List<QuotaEntityPart> entity, List<Operation> ops) {}

  /** An operation on one quota. */
  public record Operation(String key, double value, boolean remove) {}
}
