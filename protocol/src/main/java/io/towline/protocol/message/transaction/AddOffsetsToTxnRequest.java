package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Adds the partition that holds a group's offsets to a transaction. */
@Schema(api = ApiKey.ADD_OFFSETS_TO_TXN, maxVersion = 4, flexibleSince = 3)
public record AddOffsetsToTxnRequest(
    String transactionalId, long producerId, short producerEpoch, String groupId)
    implements Request<AddOffsetsToTxnResponse> {}
