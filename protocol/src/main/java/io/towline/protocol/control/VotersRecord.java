package io.towline.protocol.control;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Replaces the voter set of a dynamic quorum. */
@Schema(flexibleSince = 0)
public record VotersRecord(short version, List<Voter> voters) implements ControlRecord {
  /** A voter's identity, endpoints and capabilities. */
  public record Voter(
      int voterId,
      Uuid voterDirectoryId,
      List<Endpoint> endpoints,
      KRaftVersionFeature kRaftVersionFeature) {}

  /** One listener of a voter. */
  public record Endpoint(String name, String host, @Field(uint16 = true) int port) {}

  /** The levels of {@code kraft.version} that a voter supports. */
  public record KRaftVersionFeature(short minSupportedVersion, short maxSupportedVersion) {}
}
