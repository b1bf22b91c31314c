package io.towline.raft.core.model;

import io.towline.protocol.Uuid;
import io.towline.raft.RaftEndpoint;
import java.util.List;

/** A member of the voter set, with the range of {@code kraft.version} that it supports. */
public record Voter(
    ReplicaKey key, List<RaftEndpoint> endpoints, short minKraftVersion, short maxKraftVersion) {
  /** Returns an entry of {@code controller.quorum.voters}, which has no directory id. */
  public static Voter createStatic(int nodeId, RaftEndpoint endpoint) {
    return new Voter(new ReplicaKey(nodeId, Uuid.ZERO), List.of(endpoint), (short) 0, (short) 0);
  }

  public int nodeId() {
    return key.nodeId();
  }

  public boolean supports(short kraftVersion) {
    return minKraftVersion <= kraftVersion && kraftVersion <= maxKraftVersion;
  }

  /** Returns whether {@code other} is equal apart from the order of its endpoints. */
  public boolean isEquivalent(Voter other) {
    return key.equals(other.key)
        && minKraftVersion == other.minKraftVersion
        && maxKraftVersion == other.maxKraftVersion
        && endpoints.size() == other.endpoints.size()
        && endpoints.containsAll(other.endpoints);
  }
}
