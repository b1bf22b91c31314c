package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks a coordinator for the state of transactional ids. */
@Schema(api = ApiKey.DESCRIBE_TRANSACTIONS, flexibleSince = 0)
public record DescribeTransactionsRequest(List<String> transactionalIds)
    implements Request<DescribeTransactionsResponse> {}
