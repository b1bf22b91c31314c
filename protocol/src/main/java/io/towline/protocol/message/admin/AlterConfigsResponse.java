package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to {@link AlterConfigsRequest}. */
@Schema(api = ApiKey.ALTER_CONFIGS, maxVersion = 2, flexibleSince = 2)
public record AlterConfigsResponse(int throttleTimeMs, List<AlterConfigsResult> responses)
    implements Response {}
