package io.towline.protocol.control;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** The first record of a leader's epoch. */
@Schema(maxVersion = 1, flexibleSince = 0)
public record LeaderChangeMessage(
    short version, int leaderId, List<Voter> voters, List<Voter> grantingVoters)
    implements ControlRecord {
  /** A voter. */
  public record Voter(int voterId, @Field(since = 1) Uuid voterDirectoryId) {}
}
