package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the transactional ids that a broker coordinates. An empty filter matches all. */
@Schema(api = ApiKey.LIST_TRANSACTIONS, maxVersion = 2, flexibleSince = 0)
public record ListTransactionsRequest(
    List<String> stateFilters,
    long[] producerIdFilters,
    @Field(since = 1, defaultValue = "-1") long durationFilter,
    @Field(since = 2, defaultValue = "null") @Nullable String transactionalIdPattern)
    implements Request<ListTransactionsResponse> {}
