package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** The outcome of updating a voter, with the current leader. */
@Schema(api = ApiKey.UPDATE_RAFT_VOTER, flexibleSince = 0)
public record UpdateRaftVoterResponse(
    int throttleTimeMs, short errorCode, @Field(tag = 0) CurrentLeader currentLeader)
    implements Response {
  public record CurrentLeader(
      @Field(defaultValue = "-1") int leaderId,
      @Field(defaultValue = "-1") int leaderEpoch,
      String host,
      int port) {}
}
