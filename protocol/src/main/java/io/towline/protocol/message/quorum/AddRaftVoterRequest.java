package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Promotes a caught-up observer to a voter. */
@Schema(api = ApiKey.ADD_RAFT_VOTER, maxVersion = 1, flexibleSince = 0)
public record AddRaftVoterRequest(
    @Nullable String clusterId,
    int timeoutMs,
    int voterId,
    Uuid voterDirectoryId,
    List<Listener> listeners,
    @Field(since = 1, defaultValue = "true") boolean ackWhenCommitted)
    implements Request<AddRaftVoterResponse> {}
