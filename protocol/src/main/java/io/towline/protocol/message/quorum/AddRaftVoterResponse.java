package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** The outcome of adding a voter. */
@Schema(api = ApiKey.ADD_RAFT_VOTER, maxVersion = 1, flexibleSince = 0)
public record AddRaftVoterResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage) implements Response {}
