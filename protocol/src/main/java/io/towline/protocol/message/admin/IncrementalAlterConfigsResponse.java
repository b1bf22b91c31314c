package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to {@link IncrementalAlterConfigsRequest}. */
@Schema(api = ApiKey.INCREMENTAL_ALTER_CONFIGS, maxVersion = 1, flexibleSince = 1)
public record IncrementalAlterConfigsResponse(
    int throttleTimeMs, List<AlterConfigsResult> responses) implements Response {}
