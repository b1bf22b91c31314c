package io.towline.broker.replication;

import io.towline.broker.partition.IsrProposalSender;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.function.Consumer;

/**
 * Connects the local leaders to one {@link AlterPartitionSender} for each of the broker's {@link
 * ProposalChannels}. A partition has one proposal at a time, so the two reorder none of an epoch.
 */
public final class IsrProposals implements IsrProposalSender {
  /**
   * The controller paces expansions, and a waiting one keeps its leader from removing a stalled
   * follower. So the leaders together propose only what the brokers apply in about a second.
   */
  private static final int MAX_CLUSTER_BACKLOG_COUNT = 20_000;

  private final LocalBroker broker;
  private final RejoinQueue rejoins = new RejoinQueue();
  private final AlterPartitionSender urgentSender;
  private final AlterPartitionSender expansionSender;
  private final Consumer<PartitionId> epochRaiser;

  /**
   * Takes {@code epochRaiser}, which raises a partition's epoch without an AlterPartition. A stock
   * controller writes no record for an unchanged ISR of one.
   */
  public IsrProposals(
      LocalBroker broker, ProposalChannels channels, Consumer<PartitionId> epochRaiser) {
    this.broker = broker;
    this.epochRaiser = epochRaiser;
    urgentSender = createSender(broker, channels.urgent());
    expansionSender = createSender(broker, channels.expansions());
    expansionSender.setProgressListener(this::proposeQueuedRejoins);
  }

  /** Returns whether a leader with {@code backlogCount} pending expansions may propose a rejoin. */
  public static boolean hasRejoinCapacity(int backlogCount, int brokerCount) {
    return (long) backlogCount * brokerCount < MAX_CLUSTER_BACKLOG_COUNT;
  }

  @Override
  public boolean hasRejoinCapacity() {
    return rejoins.isEmpty() && isBacklogShort();
  }

  @Override
  public void queueRejoin(PartitionReplica replica, int refusalCount) {
    rejoins.addReplica(replica, refusalCount);
    if (isBacklogShort()) {
      // The last response may just have arrived.
      broker.getScheduler().execute(this::proposeQueuedRejoins);
    }
  }

  @Override
  public void submit(PartitionReplica replica, IsrProposal proposal) {
    (proposal.isUrgent() ? urgentSender : expansionSender)
        .submit(new ReplicaProposal(replica, proposal, epochRaiser));
  }

  private boolean isBacklogShort() {
    return hasRejoinCapacity(
        expansionSender.getBacklogCount(), broker.getImage().cluster().brokers().size());
  }

  private void proposeQueuedRejoins() {
    while (isBacklogShort()) {
      PartitionReplica replica = rejoins.pollReplica();
      if (replica == null) {
        return;
      }
      replica.getLeadership().proposeQueuedRejoins();
    }
  }

  private static AlterPartitionSender createSender(LocalBroker broker, ControllerChannel channel) {
    return new AlterPartitionSender(
        broker.getId(), broker::getEpoch, broker.getScheduler(), channel);
  }

  private record ReplicaProposal(
      PartitionReplica replica, IsrProposal proposal, Consumer<PartitionId> epochRaiser)
      implements AlterPartitionSender.Pending {
    @Override
    public PartitionId partitionId() {
      return replica.getId();
    }

    @Override
    public boolean isPending() {
      return replica.getLeadership().isPending(proposal);
    }

    @Override
    public void recordUnanswered() {
      replica.getLeadership().recordUnansweredProposal(proposal);
    }

    @Override
    public void complete(AlterPartitionResponse.Partition result) {
      replica.getLeadership().completeProposal(proposal, result);
      if (result.errorCode() == ErrorCode.NONE.code()
          && result.partitionEpoch() == proposal.partitionEpoch()
          && replica.getLeadership().hasUnansweredProposal()) {
        epochRaiser.accept(replica.getId());
      }
    }
  }
}
