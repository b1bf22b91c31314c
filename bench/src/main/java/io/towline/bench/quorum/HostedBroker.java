package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.broker.replication.AlterPartitionSender;
import io.towline.config.Config;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AlterPartitionRequest.BrokerState;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts and stops the {@link TowlineNode}s of one broker id, and passes them its ISR changes. */
final class HostedBroker {
  final int id;
  final CommitChecker commits;

  private final BrokerHost.Context context;
  private final Disk disk;
  private final Uuid directoryId = Uuid.generate(new Random());
  private final Set<Long> pendingProposalIds = ConcurrentHashMap.newKeySet();
  private volatile long epoch = -1;
  private volatile boolean isRunning;
  private volatile @Nullable TowlineNode node;
  private volatile CompletableFuture<Void> resumption = new CompletableFuture<>();

  HostedBroker(int id, BrokerHost.Context context, Disk disk) {
    this.id = id;
    this.context = context;
    this.disk = disk;
    commits = new CommitChecker(id, context);
  }

  boolean isRunning() {
    return isRunning;
  }

  long getVisibleOffset() {
    return commits.getVisibleOffset();
  }

  long getEpoch() {
    return epoch;
  }

  void recordRegistration(long brokerEpoch) {
    epoch = brokerEpoch;
    context.events().accept(new HostEvent.Registered(id, brokerEpoch));
  }

  /** Does not block. */
  void executeCommand(HostCommand command) {
    switch (command) {
      case HostCommand.Start start -> Thread.startVirtualThread(() -> startNode(start));
      case HostCommand.Stop _ ->
          Thread.startVirtualThread(() -> {
            stopNode();
            context.events().accept(new HostEvent.Stopped(id));
          });
      case HostCommand.Pause _ -> {
        isRunning = false;
        pendingProposalIds.clear();
        resumption = new CompletableFuture<>();
        requireNonNull(node).pauseUntil(resumption);
      }
      case HostCommand.Propose proposal -> {
        pendingProposalIds.add(proposal.proposalId());
        requireNonNull(node).submitProposal(new PendingProposal(proposal));
      }
    }
  }

  private void startNode(HostCommand.Start start) {
    stopNode();
    try {
      var started =
          new TowlineNode(
              this,
              new Config("broker " + id, start.config()),
              new MetaProperties(start.clusterId(), id, directoryId),
              disk);
      node = started;
      started.joinCluster();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    isRunning = true;
    context.events().accept(new HostEvent.Unfenced(id));
  }

  private void stopNode() {
    TowlineNode stopping = node;
    if (stopping != null) {
      // The shutdown precedes the resumption, so that a crashed incarnation is never unfenced.
      CompletableFuture<Void> shutdown = stopping.lifecycle.stop();
      resumption.complete(null);
      shutdown.join();
      isRunning = false;
      pendingProposalIds.clear();
      stopping.close();
      node = null;
    }
  }

  private final class PendingProposal implements AlterPartitionSender.Pending {
    private final long proposalId;
    private final PartitionId partitionId;
    private final IsrProposal proposal;

    PendingProposal(HostCommand.Propose command) {
      proposalId = command.proposalId();
      partitionId =
          new PartitionId(
              new Uuid(
                  command.topicId().getMostSignificantBits(),
                  command.topicId().getLeastSignificantBits()),
              command.partitionIndex());
      proposal =
          new IsrProposal(
              command.leaderEpoch(),
              command.partitionEpoch(),
              IntStream.range(0, command.memberIds().length)
                  .mapToObj(index ->
                      new BrokerState(command.memberIds()[index], command.memberEpochs()[index]))
                  .toList(),
              command.isUrgent());
    }

    @Override
    public PartitionId partitionId() {
      return partitionId;
    }

    @Override
    public IsrProposal proposal() {
      return proposal;
    }

    @Override
    public boolean isPending() {
      return pendingProposalIds.contains(proposalId);
    }

    @Override
    public void recordUnanswered() {
      context.events().accept(new HostEvent.Unanswered(id, proposalId));
    }

    @Override
    public void complete(AlterPartitionResponse.Partition result) {
      pendingProposalIds.remove(proposalId);
      context
          .events()
          .accept(new HostEvent.Answered(id, proposalId, result.errorCode(), System.nanoTime()));
    }
  }
}
