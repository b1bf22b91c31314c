package io.towline.controller.election;

import static io.towline.controller.election.PartitionDraft.NO_BROKER;

import io.towline.controller.election.PartitionTransition.LeaderSource;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.raft.core.log.ForcedRecord;
import java.util.Arrays;

/** Chooses the leader of a {@link PartitionDraft}. */
final class LeaderChoice {
  private final PartitionDraft next;
  private final ElectionInputs inputs;
  private final MetadataView image;
  private final Topic topic;
  private final Partition current;
  private final Eligibility eligibility;
  private final LeaderRanking ranking;
  private final boolean mayReplaceLeader;
  private int[] deferredIds = BrokerIds.NONE;
  private boolean isLeaderRetained;

  /** Takes {@code mayReplaceLeader}, which is the decision of {@link LeaderRelease}. */
  LeaderChoice(PartitionDraft next, Eligibility eligibility, boolean mayReplaceLeader) {
    this.mayReplaceLeader = mayReplaceLeader;
    ranking = new LeaderRanking(next.inputs, next.image, next.entry);
    this.eligibility = eligibility;
    this.next = next;
    inputs = next.inputs;
    image = next.image;
    topic = next.entry.topic();
    current = next.entry.partition();
  }

  /** See {@link PartitionTransition.Result#deferredIds}. */
  int[] getDeferredIds() {
    return deferredIds;
  }

  /** Returns whether only {@code mayReplaceLeader} has prevented a preferred election. */
  boolean isLeaderRetained() {
    return isLeaderRetained;
  }

  /** Returns the leader, and adjusts the ISR, the ELR and the recovery state to it. */
  int electLeader(Election election, int preferredLeaderId, int backlogBrokerId) {
    int[] candidates = next.isr.length > 0 ? next.isr : next.elr;
    if (next.isr.length == 0
        && BrokerIds.contains(next.elr, backlogBrokerId)
        && !allowsAnyReplica(election)) {
      candidates =
          ReplicaLists.filter(
              candidates,
              id ->
                  id == backlogBrokerId
                      || inputs.hasBacklogWaitTimedOut(image, backlogBrokerId, id));
    }
    if (Arrays.stream(candidates).anyMatch(inputs::isUnresponsive) && !allowsAnyReplica(election)) {
      candidates =
          ReplicaLists.filter(candidates, id -> !inputs.isUnresponsive(id) || keepsLeadership(id));
    }
    if (next.elr.length > 0 && !allowsAnyReplica(election)) {
      candidates = deferUnconfirmedCandidates(candidates);
    }
    int preferredId = preferredLeaderId == NO_BROKER ? next.replicas[0] : preferredLeaderId;
    int leader =
        next.isElectable(current.leader(), candidates)
            ? current.leader()
            : findElectable(candidates);
    if (election == Election.PREFERRED
        && preferredId != leader
        && LeaderRanking.isStockCoordinator(image, topic, preferredId)
        && LeaderRanking.isStockCoordinator(image, topic, leader)
        && ranking.isWorseLeader(preferredId, findElectable(candidates))) {
      preferredId = findElectable(candidates);
    }
    if (election == Election.PREFERRED
        && preferredId != leader
        && next.isElectable(preferredId, candidates)
        && !ranking.isWorseLeader(preferredId, leader)) {
      isLeaderRetained = leader == current.leader() && !mayReplaceLeader;
      leader = isLeaderRetained ? leader : preferredId;
    }
    if (leader == Partition.NO_LEADER) {
      return electUncleanly(election);
    }
    if (next.isr.length == 0) {
      next.isr = new int[] {leader};
      next.elr = ReplicaLists.remove(next.elr, leader);
      next.leaderSource = LeaderSource.ELR;
    }
    return leader;
  }

  /**
   * Returns {@code candidates} without the brokers that might commit under an earlier minimum ISR,
   * which would end the eligibility of the ELR. Their next heartbeat repeats the election.
   */
  private int[] deferUnconfirmedCandidates(int[] candidates) {
    if (next.isr.length == 0
        && (next.elr.length == 1 || next.getMinIsr(next.replicas, next.adding) == 1)) {
      return candidates;
    }
    deferredIds =
        ReplicaLists.filter(
            candidates,
            id -> next.isElectable(id, candidates) && !eligibility.appliesCurrentMinIsr(id));
    return ReplicaLists.subtract(candidates, deferredIds);
  }

  /** A silent leader may still hold its lease, so it is deposed only if the whole ISR is silent. */
  private boolean keepsLeadership(int brokerId) {
    return brokerId == current.leader()
        && Arrays.stream(next.isr).anyMatch(id -> !inputs.isUnresponsive(id));
  }

  private boolean allowsAnyReplica(Election election) {
    return election == Election.UNCLEAN
        || (election == Election.CONFIGURED
            && inputs.allowsUncleanElection(image, topic)
            && !isResetByRecovery(current));
  }

  /**
   * Returns whether {@code towline quorum recover} has withdrawn the ISR. No replica has failed
   * then, so the first one to register must not win before the logs are compared.
   */
  private static boolean isResetByRecovery(Partition partition) {
    return partition.isr().length + partition.elr().length + partition.lastKnownElr().length == 0
        && partition.leaderRecoveryState() == Partition.RECOVERING
        && partition.leaderEpoch() >= ForcedRecord.MIN_CLOCK_EPOCH;
  }

  private int electUncleanly(Election election) {
    boolean allowsAnyReplica = allowsAnyReplica(election);

    int leader =
        allowsAnyReplica
            ? findElectable(new int[] {inputs.findLatestLog(image, next.entry)})
            : Partition.NO_LEADER;
    if (leader == Partition.NO_LEADER
        && (allowsAnyReplica || next.allowsLastLeader())
        && image.features().isElrEnabled()
        && next.isr.length == 0
        && next.elr.length == 0
        && current.lastKnownElr().length == 1) {
      leader = findElectable(current.lastKnownElr());
    }
    if (allowsAnyReplica && leader == Partition.NO_LEADER) {
      leader = findElectable(next.replicas);
    }
    if (leader != Partition.NO_LEADER) {
      next.leaderSource = LeaderSource.UNCLEAN;
      next.isr = new int[] {leader};
      next.elr = BrokerIds.NONE;
      next.recoveryState = Partition.RECOVERING;
    }
    return leader;
  }

  private int findElectable(int[] candidates) {
    return ranking.findBestLeader(next.replicas, id -> next.isElectable(id, candidates));
  }
}
