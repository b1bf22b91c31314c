package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reports a voter's listeners and supported {@code kraft.version} range to the leader. */
@Schema(api = ApiKey.UPDATE_RAFT_VOTER, flexibleSince = 0)
public record UpdateRaftVoterRequest(
    @Nullable String clusterId,
    int currentLeaderEpoch,
    int voterId,
    Uuid voterDirectoryId,
    List<Listener> listeners,
    VersionRange kRaftVersionFeature)
    implements Request<UpdateRaftVoterResponse> {
  public record VersionRange(short minSupportedVersion, short maxSupportedVersion) {}
}
