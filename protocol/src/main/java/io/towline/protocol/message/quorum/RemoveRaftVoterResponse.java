package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** The outcome of removing a voter. */
@Schema(api = ApiKey.REMOVE_RAFT_VOTER, flexibleSince = 0)
public record RemoveRaftVoterResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage) implements Response {}
