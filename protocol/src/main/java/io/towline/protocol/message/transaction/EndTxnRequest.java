package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Commits or aborts a transaction. Version 5 also increments the producer epoch. */
@Schema(api = ApiKey.END_TXN, maxVersion = 5, flexibleSince = 3)
public record EndTxnRequest(
    String transactionalId, long producerId, short producerEpoch, boolean committed)
    implements Request<EndTxnResponse> {}
