package io.towline.broker.manager;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.TopicPolicy;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.PeerVersion;
import io.towline.storage.log.LogOrigin;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a log that lacks segments from leading until an operator has accepted the loss. The lock of
 * {@link ReplicaRoles} guards it. See journal/decisions/storage/lost-segment-election.md.
 */
final class IncompleteLogs {
  private static final Logger LOG = LoggerFactory.getLogger(IncompleteLogs.class);

  private final int brokerId;
  private final Set<PartitionId> refusedIds = new LinkedHashSet<>();

  IncompleteLogs(int brokerId) {
    this.brokerId = brokerId;
  }

  /** Returns whether {@code replica} must be offline in {@code state}, and logs a new refusal. */
  boolean updateRefusal(
      PartitionReplica replica, Partition state, TopicPolicy policy, MetadataImage image) {
    boolean isRefused =
        replica.getLog().getOrigin() == LogOrigin.MISSING_SEGMENTS
            && !policy.allowsUncleanElection()
            && (state.hasLeader()
                ? state.leader() == brokerId && !isElectedByOperator(state, image)
                : state.getDirectory(brokerId).equals(DirectoryIds.LOST));
    if (!isRefused) {
      removeRefusal(replica.getId());
    } else if (refusedIds.add(replica.getId())) {
      LOG.error(
          "Not leading {}: its log lacks segments, or the producer state of deleted ones. To elect another replica, run kafka-leader-election --election-type unclean. To accept the loss, first set unclean.leader.election.enable=true for topic {}. See Lost segment in docs/operations/recovery.md",
          replica,
          replica.getTopic());
    }
    return isRefused;
  }

  void removeRefusal(PartitionId id) {
    refusedIds.remove(id);
  }

  List<PartitionId> listRefusedIds() {
    return List.copyOf(refusedIds);
  }

  /**
   * RECOVERING marks an unclean election, or an {@code acks=1} backlog if replicas are eligible. A
   * stock controller also sets it when it elects the last leader by itself, as any controller does
   * for a sole replica.
   */
  private static boolean isElectedByOperator(Partition state, MetadataImage image) {
    return state.leaderRecoveryState() == Partition.RECOVERING
        && state.elr().length == 0
        && state.replicas().length - state.addingReplicas().length > 1
        && image.metadataVersion().supportsControllerRegistration()
        && PeerCapabilities.areAllControllersAtLeast(image.cluster(), PeerVersion.RELEASE_0_3);
  }
}
