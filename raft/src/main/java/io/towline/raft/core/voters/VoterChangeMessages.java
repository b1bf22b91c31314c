package io.towline.raft.core.voters;

import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.VoterSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The texts of refused voter changes. Responses must have stock's bytes, so they are stock's. */
final class VoterChangeMessages {
  private VoterChangeMessages() {}

  static String describeOtherCluster(@Nullable String requestId, String localId) {
    return "The given id \"%s\" doesn't match the cluster id \"%s\"".formatted(requestId, localId);
  }

  static String describeInvalidVoter(boolean isAddition) {
    return (isAddition ? "Add" : "Remove") + " voter request didn't include a valid voter";
  }

  static String describeMissingListener(List<RaftEndpoint> endpoints, String listenerName) {
    String listed =
        endpoints.stream()
            .map(e -> "ListenerName(%s)=%s:%d".formatted(e.listenerName(), e.host(), e.port()))
            .collect(Collectors.joining(", "));
    return "Add voter request didn't include the endpoint (Endpoints(endpoints={%s})) for the default listener ListenerName(%s)"
        .formatted(listed, listenerName);
  }

  static String describeStaticQuorum(boolean isAddition) {
    return "Cluster doesn't support %s voter because the kraft.version feature is 0"
        .formatted(isAddition ? "adding" : "removing");
  }

  static String describeDuplicateVoter(ReplicaKey key, VoterSet voterSet) {
    return "The voter id for %s is already part of the set of voters %s."
        .formatted(formatKey(key), formatKeys(voterSet));
  }

  static String describeUnknownVoter(ReplicaKey key, VoterSet voterSet) {
    return "Cannot remove voter %s from the set of voters %s"
        .formatted(formatKey(key), formatKeys(voterSet));
  }

  static String describeAbortedAddition(ReplicaKey key, String reason) {
    return "Aborted add voter operation for %s since %s".formatted(formatKey(key), reason);
  }

  private static String formatKeys(VoterSet voterSet) {
    return voterSet.voters().stream().map(voter -> formatKey(voter.key())).toList().toString();
  }

  private static String formatKey(ReplicaKey key) {
    return "ReplicaKey(id=%d, directoryId=%s)".formatted(key.nodeId(), key.directoryId());
  }
}
