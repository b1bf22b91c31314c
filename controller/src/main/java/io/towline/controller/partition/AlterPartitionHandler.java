package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.election.PartitionEvent;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the ISR changes that partition leaders propose. */
public final class AlterPartitionHandler
    implements RequestHandler<AlterPartitionRequest, AlterPartitionResponse> {
  /**
   * This many expansions in one request come from brokers that return, not from a late follower.
   */
  private static final int MIN_BULK_EXPANSION_COUNT = 100;

  /** With this many displaced leaders, even small requests come from brokers that return. */
  private static final int MIN_MASS_RETURN_PARTITION_COUNT = 10_000;

  private final ElectionRules rules;
  private final SuspectPartitions suspectPartitions;
  private final MinIsrChanges minIsrChanges;
  private final RefusedExpansions refusedExpansions;
  private final List<BrokerSweeps> failureSweeps;

  public AlterPartitionHandler(
      ElectionRules rules,
      SuspectPartitions suspectPartitions,
      MinIsrChanges minIsrChanges,
      RefusedExpansions refusedExpansions,
      List<BrokerSweeps> failureSweeps) {
    this.failureSweeps = failureSweeps;
    this.refusedExpansions = refusedExpansions;
    this.minIsrChanges = minIsrChanges;
    this.suspectPartitions = suspectPartitions;
    this.rules = rules;
  }

  @Override
  public Class<AlterPartitionRequest> getRequestType() {
    return AlterPartitionRequest.class;
  }

  @Override
  public AlterPartitionResponse handle(
      AlterPartitionRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.CLUSTER_ACTION);
    var topics = new ArrayList<AlterPartitionResponse.Topic>(request.topics().size());
    changes.recordVisits(countPartitions(request));
    if (isCompletion(changes.getImage(), request, context)) {
      changes.continueAsCompletion(later -> alterPartitions(later, request, topics));
    } else {
      alterPartitions(changes, request, topics);
    }
    return new AlterPartitionResponse(0, ErrorCode.NONE.code(), topics);
  }

  @Override
  public AlterPartitionResponse createErrorResponse(
      AlterPartitionRequest request, ErrorCode error, @Nullable String message) {
    return new AlterPartitionResponse(0, error.code(), List.of());
  }

  private static int countPartitions(AlterPartitionRequest request) {
    int partitionCount = 0;
    for (AlterPartitionRequest.Topic topic : request.topics()) {
      partitionCount += topic.partitions().size();
    }
    return partitionCount;
  }

  /**
   * Returns whether every proposal enlarges an ISR, for a reassignment or for a mass return, and no
   * {@code acks=all} write depends on it.
   */
  private boolean isCompletion(
      MetadataView image, AlterPartitionRequest request, RequestContext context) {
    boolean isLarge =
        countPartitions(request) >= MIN_BULK_EXPANSION_COUNT
            || image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER)
                >= MIN_MASS_RETURN_PARTITION_COUNT;
    if (isLarge && isFromExpansionLane(context)) {
      // The leader has made the checks below, whose lookups would cost half as much as the changes.
      return true;
    }
    for (AlterPartitionRequest.Topic topic : request.topics()) {
      for (AlterPartitionRequest.Partition proposal : topic.partitions()) {
        Partition partition = image.getPartition(topic.topicId(), proposal.partitionIndex());
        if (partition == null
            || !(isLarge || partition.isReassigning())
            || getProposedIsr(proposal).length <= partition.isr().length
            || partition.isr().length
                < rules.getMinIsr(image, requireNonNull(image.getTopic(topic.topicId())))) {
          return false;
        }
      }
    }
    return !request.topics().isEmpty();
  }

  private static boolean isFromExpansionLane(RequestContext context) {
    RelayClientId relay = RelayClientId.decode(context.clientId(), RelayClientId.Hop.RELAY);
    return relay != null && relay.lane() == RelayClientId.Lane.EXPANSIONS;
  }

  private void alterPartitions(
      ChangeSet changes, AlterPartitionRequest request, List<AlterPartitionResponse.Topic> topics) {
    Lookups.requireBroker(changes.getImage(), request.brokerId(), request.brokerEpoch());
    changes.allowSplit();
    prefetchPartitions(changes.getImage(), request);
    for (AlterPartitionRequest.Topic topic : request.topics()) {
      var results = new ArrayList<AlterPartitionResponse.Partition>(topic.partitions().size());
      for (AlterPartitionRequest.Partition proposal : topic.partitions()) {
        results.add(alterPartition(changes, request.brokerId(), topic.topicId(), proposal));
      }
      topics.add(new AlterPartitionResponse.Topic(topic.topicId(), results));
    }
  }

  private static void prefetchPartitions(MetadataView image, AlterPartitionRequest request) {
    var keys = new long[countPartitions(request)];
    int keyCount = 0;
    for (AlterPartitionRequest.Topic topic : request.topics()) {
      for (AlterPartitionRequest.Partition proposal : topic.partitions()) {
        keys[keyCount++] = image.findProbableKey(topic.topicId(), proposal.partitionIndex());
      }
    }
    image.prefetchPartitions(keys);
  }

  private AlterPartitionResponse.Partition alterPartition(
      ChangeSet changes, int senderId, Uuid topicId, AlterPartitionRequest.Partition proposal) {
    MetadataView image = changes.getImage();
    int index = proposal.partitionIndex();
    Topic topic = image.getTopic(topicId);
    if (topic == null) {
      return createError(index, ErrorCode.UNKNOWN_TOPIC_ID);
    }
    Partition partition = topic.getPartition(index);
    if (partition == null) {
      return createError(index, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    }
    if (proposal.partitionEpoch() == ReservedValues.FAILOVER_PARTITION_EPOCH) {
      expediteFailover(changes, topicId, index);
      return createError(index, ErrorCode.INVALID_REQUEST);
    }
    int[] isr = getProposedIsr(proposal);
    ErrorCode error = validateProposal(image, senderId, partition, proposal, isr);
    if (error == ErrorCode.NONE) {
      error = checkProposal(changes, topic, partition, isr);
    }
    Broker sender = requireNonNull(image.getBroker(senderId));
    if (error != ErrorCode.NONE) {
      if (leavesDelayedExpansionValid(sender, partition, isr, error)) {
        if (RefusedExpansions.isEnforcedByAllControllers(image)) {
          refusedExpansions.recordRefusal(image, topicId, index, partition);
        } else {
          bumpPartitionEpoch(changes, topic, index, partition);
        }
      }
      return createError(index, error);
    }
    if (!BrokerIds.containsAll(partition.isr(), isr)
        && refusedExpansions.hasRefusal(topicId, index, partition)) {
      // This may be the delayed copy. A leader that waits for it proposes again in the new epoch.
      bumpPartitionEpoch(changes, topic, index, partition);
      return createError(index, ErrorCode.INVALID_UPDATE_VERSION);
    }
    // A Towline leader proposes an unchanged ISR to invalidate its unanswered proposals.
    var entry = new PartitionEntry(topic, index, partition);
    Partition result =
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.AlterIsr(
                isr,
                proposal.leaderRecoveryState(),
                IncarnationIds.isFromTowline(sender.incarnationId())));
    if (result.leader() != senderId) {
      return createError(index, ErrorCode.NEW_LEADER_ELECTED);
    }
    return new AlterPartitionResponse.Partition(
        index,
        ErrorCode.NONE.code(),
        result.leader(),
        result.leaderEpoch(),
        result.isr(),
        result.leaderRecoveryState(),
        result.partitionEpoch());
  }

  /** This changes only the order of the records: the controller's own evidence decides. */
  private void expediteFailover(ChangeSet changes, Uuid topicId, int index) {
    for (BrokerSweeps sweeps : failureSweeps) {
      Topic topic = requireNonNull(changes.getImage().getTopic(topicId));
      sweeps.expeditePartition(
          changes, new PartitionEntry(topic, index, topic.requirePartition(index)));
    }
  }

  private void bumpPartitionEpoch(ChangeSet changes, Topic topic, int index, Partition partition) {
    var entry = new PartitionEntry(topic, index, partition);
    PartitionWriter.applyEvent(rules, changes, entry, new PartitionEvent.BumpPartitionEpoch());
  }

  /** Returns the reason to refuse a valid proposal of {@code isr} for now, or NONE. */
  private ErrorCode checkProposal(ChangeSet changes, Topic topic, Partition partition, int[] isr) {
    if (extendsElr(changes.getImage(), topic, partition, isr)
        && !minIsrChanges.isAppliedBy(topic, partition.leader())) {
      // A stock leader adopts the ISR of the response, and would commit under an earlier
      // minimum.
      return ErrorCode.OPERATION_NOT_ATTEMPTED;
    }
    return suspectPartitions.checkProposal(changes, topic, partition, isr)
        ? ErrorCode.NONE
        : ErrorCode.INELIGIBLE_REPLICA;
  }

  /**
   * Returns whether {@code error} makes {@code sender} commit without a replica that an earlier
   * copy of its request can still add. Stock, which lacks the leader handover, takes these errors
   * as final.
   */
  private static boolean leavesDelayedExpansionValid(
      Broker sender, Partition partition, int[] isr, ErrorCode error) {
    return (error == ErrorCode.INELIGIBLE_REPLICA || error == ErrorCode.OPERATION_NOT_ATTEMPTED)
        && !BrokerIds.containsAll(partition.isr(), isr)
        && !PeerCapabilities.supportsHandover(sender);
  }

  private boolean extendsElr(MetadataView image, Topic topic, Partition partition, int[] isr) {
    return image.features().isElrEnabled()
        && !BrokerIds.containsAll(isr, partition.isr())
        && isr.length < rules.getMinIsr(image, topic);
  }

  /**
   * The order matters: INELIGIBLE_REPLICA makes the leader revert its proposal, so a retry that has
   * already been applied must fail on its epochs first.
   */
  private static ErrorCode validateProposal(
      MetadataView image,
      int senderId,
      Partition partition,
      AlterPartitionRequest.Partition proposal,
      int[] isr) {
    if (proposal.leaderEpoch() > partition.leaderEpoch()
        || proposal.partitionEpoch() > partition.partitionEpoch()) {
      // The broker has seen newer metadata, so another controller has taken over.
      return ErrorCode.NOT_CONTROLLER;
    }
    if (proposal.leaderEpoch() < partition.leaderEpoch()) {
      return ErrorCode.FENCED_LEADER_EPOCH;
    }
    if (senderId != partition.leader()) {
      return ErrorCode.INVALID_REQUEST;
    }
    if (proposal.partitionEpoch() < partition.partitionEpoch()) {
      return ErrorCode.INVALID_UPDATE_VERSION;
    }
    boolean isValidIsr =
        isr.length <= partition.replicas().length
            && BrokerIds.containsAll(partition.replicas(), isr)
            && !BrokerIds.hasDuplicates(isr)
            && BrokerIds.contains(isr, senderId);
    boolean isValidRecoveryState =
        proposal.leaderRecoveryState() == Partition.RECOVERED
            || (proposal.leaderRecoveryState() == partition.leaderRecoveryState()
                && isr.length == 1)
            || isBacklogMark(image, partition, proposal);
    if (!isValidIsr || !isValidRecoveryState) {
      return ErrorCode.INVALID_REQUEST;
    }
    for (int position = 0; position < isr.length; position++) {
      Broker broker = image.getBroker(isr[position]);
      long epoch =
          proposal.newIsrWithEpochs().isEmpty()
              ? -1
              : proposal.newIsrWithEpochs().get(position).brokerEpoch();
      if (broker == null || !broker.isActive() || (epoch != -1 && epoch != broker.epoch())) {
        return ErrorCode.INELIGIBLE_REPLICA;
      }
    }
    return ErrorCode.NONE;
  }

  /**
   * Returns whether the leader of an unchanged ISR asks for the mark of an {@code acks=1} backlog.
   */
  private static boolean isBacklogMark(
      MetadataView image, Partition partition, AlterPartitionRequest.Partition proposal) {
    return proposal.leaderRecoveryState() == Partition.RECOVERING
        && Arrays.equals(getProposedIsr(proposal), partition.isr())
        && image.features().isElrEnabled()
        && PeerCapabilities.supportsHandoverRequests(
            requireNonNull(image.getBroker(partition.leader())));
  }

  private static int[] getProposedIsr(AlterPartitionRequest.Partition proposal) {
    List<AlterPartitionRequest.BrokerState> members = proposal.newIsrWithEpochs();
    if (members.isEmpty()) {
      return proposal.newIsr();
    }
    var isr = new int[members.size()];
    Arrays.setAll(isr, position -> members.get(position).brokerId());
    return isr;
  }

  private static AlterPartitionResponse.Partition createError(int index, ErrorCode error) {
    return new AlterPartitionResponse.Partition(
        index, error.code(), 0, 0, BrokerIds.NONE, Partition.RECOVERED, 0);
  }
}
