package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The state of each requested transactional id. */
@Schema(api = ApiKey.DESCRIBE_TRANSACTIONS, flexibleSince = 0)
public record DescribeTransactionsResponse(int throttleTimeMs, List<Transaction> transactionStates)
    implements Response {
  /** One transactional id and its current or last transaction. */
  public record Transaction(
      short errorCode,
      String transactionalId,
      String transactionState,
      int transactionTimeoutMs,
      long transactionStartTimeMs,
      long producerId,
      short producerEpoch,
      List<Topic> topics) {}

  /** The transaction's partitions in one topic. */
  public record Topic(String topic, int[] partitions) {}
}
