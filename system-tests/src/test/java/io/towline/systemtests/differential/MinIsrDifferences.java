package io.towline.systemtests.differential;

import static io.towline.systemtests.differential.AppliedMinIsrs.allowsUncleanElection;
import static io.towline.systemtests.differential.AppliedMinIsrs.getMinIsr;
import static io.towline.systemtests.differential.ComparedStep.copyPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsResponse;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import io.towline.systemtests.differential.ComparedStep.Outcome;
import java.util.List;
import java.util.stream.IntStream;

/** Asserts where Towline differs from stock to keep the minimum ISR's copies. */
final class MinIsrDifferences {
  private final AppliedMinIsrs appliedMinIsrs;

  MinIsrDifferences(AppliedMinIsrs appliedMinIsrs) {
    this.appliedMinIsrs = appliedMinIsrs;
  }

  void checkStep(ComparedStep step) {
    checkCancellation(step);
    if (step.before.features().isElrEnabled() != step.stockImage.features().isElrEnabled()) {
      step.listOutcomes().forEach(outcome -> checkFeatureChange(step, outcome));
      return;
    }
    if (!step.before.features().isElrEnabled()) {
      return;
    }
    for (Outcome outcome : step.listOutcomes()) {
      if (step.call.request() instanceof IncrementalAlterConfigsRequest
          || step.call.request() instanceof AlterConfigsRequest) {
        checkConfigChange(step, outcome);
      } else if (!outcome.stock().equals(outcome.before())
          && outcome.stock().hasLeader()
          && listMembers(outcome.stock()).length > outcome.stock().isr().length) {
        checkEligibleReplicas(step, outcome);
      }
    }
  }

  /** a cancellation must leave the minimum of copies. */
  private static void checkCancellation(ComparedStep step) {
    if (!(step.call.request() instanceof AlterPartitionReassignmentsRequest request)
        || !(step.expectedResponse instanceof AlterPartitionReassignmentsResponse response)
        || response.errorCode() != 0
        || response.responses().getFirst().partitions().getFirst().errorCode() != 0) {
      return;
    }
    String name = request.topics().getFirst().name();
    var target = request.topics().getFirst().partitions().getFirst();
    Outcome outcome = step.getOutcome(name, target.partitionIndex());
    Partition before = outcome.before();
    long copyCount =
        IntStream.of(listMembers(before))
            .filter(id -> !BrokerIds.contains(before.addingReplicas(), id))
            .count();
    if (target.replicas() == null
        && before.addingReplicas().length > 0
        && copyCount < getCappedMinIsr(step, name, before)
        && !allowsUncleanElection(step.before, name)) {
      var result =
          new AlterPartitionReassignmentsResponse.Partition(
              outcome.index(), ErrorCode.INVALID_REPLICA_ASSIGNMENT.code(), null);
      step.expectedResponse =
          new AlterPartitionReassignmentsResponse(
              0,
              response.allowReplicationFactorChange(),
              (short) 0,
              null,
              List.of(new AlterPartitionReassignmentsResponse.Topic(name, List.of(result))));
      step.requirePartition(outcome, before);
    }
  }

  /** enabling or disabling the ELR feature clears both lists. */
  private static void checkFeatureChange(ComparedStep step, Outcome outcome) {
    Partition before = outcome.before();
    if (before.elr().length + before.lastKnownElr().length > 0) {
      step.requirePartition(
          outcome,
          copyPartition(before, BrokerIds.NONE, BrokerIds.NONE, before.partitionEpoch() + 1));
    }
  }

  /** the ELR survives an unchanged minimum, and any minimum without a leader. */
  private static void checkConfigChange(ComparedStep step, Outcome outcome) {
    Partition before = outcome.before();
    if (!AppliedMinIsrs.hasChangedMinIsr(step, outcome.topicName())) {
      step.requirePartition(outcome, before);
    } else if (!before.hasLeader() && before.isr().length == 0 && before.elr().length > 0) {
      int[] elr = listMembers(before);
      if (getMinIsr(step.stockImage, outcome.topicName()) == 1 && elr.length > 1) {
        assertThat(outcome.towline().elr()).as("%s", outcome).hasSize(1);
        assertThat(elr).contains(outcome.towline().elr());
        elr =
            before.lastKnownElr().length == 1 && BrokerIds.contains(elr, before.lastKnownElr()[0])
                ? before.lastKnownElr()
                : outcome.towline().elr();
      }
      Partition stock = outcome.stock();
      step.requirePartition(
          outcome, copyPartition(stock, elr, stock.lastKnownElr(), stock.partitionEpoch() + 1));
    }
  }

  /** Handles a change after which stock has a leader and eligible replicas. */
  private void checkEligibleReplicas(ComparedStep step, Outcome outcome) {
    Partition stock = outcome.stock();
    String name = outcome.topicName();
    boolean isKnownToBeBlocked =
        !appliedMinIsrs.isLagging(stock.leader(), name)
            || (stock.leader() == outcome.before().leader() && outcome.before().elr().length > 0);
    // Only stock counts adding replicas in the cap of the minimum.
    if (stock.isr().length >= getCappedMinIsr(step, name, stock)
        || (!isKnownToBeBlocked && allowsUncleanElection(step.before, name))) {
      step.requirePartition(
          outcome,
          copyPartition(stock, BrokerIds.NONE, stock.lastKnownElr(), stock.partitionEpoch()));
    } else if (!isKnownToBeBlocked) {
      checkDeferredElection(step, outcome);
    }
  }

  /** a broker that may use an earlier minimum is not elected, and no member is lost. */
  private void checkDeferredElection(ComparedStep step, Outcome outcome) {
    Partition towline = outcome.towline();
    assertThat(listMembers(towline)).as("%s", outcome).isEqualTo(listMembers(outcome.stock()));
    assertThat(towline.replicas()).isEqualTo(outcome.stock().replicas());
    if (towline.leader() != outcome.before().leader() || !outcome.before().hasElr()) {
      assertThat(appliedMinIsrs.isLagging(towline.leader(), outcome.topicName()))
          .as("%s", outcome)
          .isFalse();
    }
    step.recordDifference(outcome);
    if (step.expectedResponse instanceof ElectLeadersResponse response
        && towline.leader() == outcome.before().leader()) {
      step.expectedResponse = refuseElection(response, outcome);
    }
  }

  private static ElectLeadersResponse refuseElection(
      ElectLeadersResponse response, Outcome outcome) {
    var refusal =
        new ElectLeadersResponse.Partition(
            outcome.index(), ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE.code(), null);
    List<ElectLeadersResponse.Topic> topics =
        response.replicaElectionResults().stream()
            .map(topic ->
                new ElectLeadersResponse.Topic(
                    topic.topic(),
                    topic.partitionResult().stream()
                        .map(result ->
                            topic.topic().equals(outcome.topicName())
                                    && result.partitionId() == outcome.index()
                                ? refusal
                                : result)
                        .toList()))
            .toList();
    return new ElectLeadersResponse(0, response.errorCode(), topics);
  }

  private static int getCappedMinIsr(ComparedStep step, String topicName, Partition partition) {
    return Math.min(
        getMinIsr(step.before, topicName),
        partition.replicas().length - partition.addingReplicas().length);
  }

  /** Returns the replicas in the ISR or the ELR, in ascending order. */
  private static int[] listMembers(Partition partition) {
    return IntStream.concat(IntStream.of(partition.isr()), IntStream.of(partition.elr()))
        .filter(partition::hasReplica)
        .sorted()
        .toArray();
  }
}
