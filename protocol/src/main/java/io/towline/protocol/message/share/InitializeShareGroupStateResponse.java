package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The result for each share partition. */
@Schema(api = ApiKey.INITIALIZE_SHARE_GROUP_STATE, flexibleSince = 0)
public record InitializeShareGroupStateResponse(List<TopicOutcomes> results)
    implements Response, StateMessages.Results<StateOutcome> {}
