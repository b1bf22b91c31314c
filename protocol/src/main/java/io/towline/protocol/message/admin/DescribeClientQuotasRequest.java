package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists quotas. With {@code strict}, an entity must have no part that the filter lacks. */
@Schema(api = ApiKey.DESCRIBE_CLIENT_QUOTAS, maxVersion = 1, flexibleSince = 1)
public record DescribeClientQuotasRequest(List<Component> components, boolean strict)
    implements Request<DescribeClientQuotasResponse> {
  public static final byte MATCH_EXACT = 0;
  public static final byte MATCH_ANY = 2;

  /** A condition on one part of an entity. A {@code matchType} of 1 matches the default entity. */
  public record Component(String entityType, byte matchType, @Nullable String match) {}
}
