package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The transactional ids that match the filters. */
@Schema(api = ApiKey.LIST_TRANSACTIONS, maxVersion = 2, flexibleSince = 0)
public record ListTransactionsResponse(
    int throttleTimeMs,
    short errorCode,
    List<String> unknownStateFilters,
    List<Transaction> transactionStates)
    implements Response {
  /** One transactional id. */
  public record Transaction(String transactionalId, long producerId, String transactionState) {}
}
