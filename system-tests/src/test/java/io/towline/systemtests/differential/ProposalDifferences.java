package io.towline.systemtests.differential;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.systemtests.differential.ComparedStep.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Asserts where Towline answers a stock leader's AlterPartition differently. */
final class ProposalDifferences {
  private record PartitionEpoch(Uuid topicId, int index, int epoch) {}

  private final AppliedMinIsrs appliedMinIsrs;
  private final Set<PartitionEpoch> refusedEpochs = new HashSet<>();

  ProposalDifferences(AppliedMinIsrs appliedMinIsrs) {
    this.appliedMinIsrs = appliedMinIsrs;
  }

  void recordFailover(MetadataImage image) {
    for (Topic topic : image.getTopics()) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        refusedEpochs.add(
            new PartitionEpoch(topic.id(), index, topic.requirePartition(index).partitionEpoch()));
      }
    }
  }

  void checkStep(ComparedStep step) {
    if (!(step.call.request() instanceof AlterPartitionRequest request)
        || !(step.expectedResponse instanceof AlterPartitionResponse response)
        || response.errorCode() != 0) {
      return;
    }
    ErrorCode error =
        ErrorCode.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
    boolean isAccepted = error == ErrorCode.NONE || error == ErrorCode.NEW_LEADER_ELECTED;
    if (!isAccepted && error != ErrorCode.INELIGIBLE_REPLICA) {
      return;
    }
    Topic topic = step.before.getTopic(request.topics().getFirst().topicId());
    AlterPartitionRequest.Partition proposal = request.topics().getFirst().partitions().getFirst();
    Outcome outcome = step.getOutcome(topic.name(), proposal.partitionIndex());
    Partition before = outcome.before();
    int[] isr = proposal.newIsr();
    boolean isExpansion = !BrokerIds.containsAll(before.isr(), isr);
    var epoch = new PartitionEpoch(topic.id(), outcome.index(), before.partitionEpoch());
    boolean isPrematureShrink =
        isAccepted
            && step.before.features().isElrEnabled()
            && !BrokerIds.containsAll(isr, before.isr())
            && isr.length < AppliedMinIsrs.getMinIsr(step.before, topic.name())
            && appliedMinIsrs.isLagging(request.brokerId(), topic.name());
    if (!isAccepted || isPrematureShrink) {
      boolean hasStockController =
          !PeerCapabilities.hasOnlyTowlineControllers(step.towlineImage.cluster());
      requireRefusal(
          step,
          outcome,
          isPrematureShrink ? ErrorCode.OPERATION_NOT_ATTEMPTED : error,
          isExpansion && hasStockController);
      if (isExpansion) {
        refusedEpochs.add(epoch);
      }
    } else if (isExpansion && refusedEpochs.contains(epoch)) {
      requireRefusal(step, outcome, ErrorCode.INVALID_UPDATE_VERSION, /* bumpsEpoch= */ true);
    }
  }

  private static void requireRefusal(
      ComparedStep step, Outcome outcome, ErrorCode error, boolean bumpsEpoch) {
    var result =
        new AlterPartitionResponse.Partition(
            outcome.index(), error.code(), 0, 0, BrokerIds.NONE, Partition.RECOVERED, 0);
    Uuid topicId = step.before.getTopic(outcome.topicName()).id();
    step.expectedResponse =
        new AlterPartitionResponse(
            0, (short) 0, List.of(new AlterPartitionResponse.Topic(topicId, List.of(result))));
    Partition before = outcome.before();
    step.requirePartition(
        outcome,
        ComparedStep.copyPartition(
            before,
            before.elr(),
            before.lastKnownElr(),
            before.partitionEpoch() + (bumpsEpoch ? 1 : 0)));
  }
}
