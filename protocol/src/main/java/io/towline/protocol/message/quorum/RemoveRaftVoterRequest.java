package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import org.jspecify.annotations.Nullable;

/** Removes a voter from the voter set. */
@Schema(api = ApiKey.REMOVE_RAFT_VOTER, flexibleSince = 0)
public record RemoveRaftVoterRequest(@Nullable String clusterId, int voterId, Uuid voterDirectoryId)
    implements Request<RemoveRaftVoterResponse> {}
