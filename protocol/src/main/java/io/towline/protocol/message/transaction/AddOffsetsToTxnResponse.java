package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** Whether the transaction may commit the group's offsets. */
@Schema(api = ApiKey.ADD_OFFSETS_TO_TXN, maxVersion = 4, flexibleSince = 3)
public record AddOffsetsToTxnResponse(int throttleTimeMs, short errorCode) implements Response {}
