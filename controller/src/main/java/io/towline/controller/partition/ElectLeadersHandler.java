package io.towline.controller.partition;

import io.towline.controller.election.Election;
import io.towline.controller.election.LeaderRanking;
import io.towline.controller.election.MoveCause;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the preferred or unclean elections that an operator asks for. */
public final class ElectLeadersHandler
    implements RequestHandler<ElectLeadersRequest, ElectLeadersResponse> {
  private static final byte PREFERRED_TYPE = 0;
  private static final byte UNCLEAN_TYPE = 1;

  /** How long an election waits for the logs of live replicas, or for the leader's handover. */
  private static final long ANSWER_TIMEOUT_MS = 10_000;

  /** A partition to elect for, and the list of the response that receives its result. */
  private record Target(
      String topicName, int index, List<ElectLeadersResponse.Partition> results) {}

  private final ElectionRules rules;
  private final BiPredicate<PartitionKey, MetadataView> awaitsLogAnswer;

  public ElectLeadersHandler(
      ElectionRules rules, BiPredicate<PartitionKey, MetadataView> awaitsLogAnswer) {
    this.rules = rules;
    this.awaitsLogAnswer = awaitsLogAnswer;
  }

  @Override
  public Class<ElectLeadersRequest> getRequestType() {
    return ElectLeadersRequest.class;
  }

  @Override
  public Priority getPriority(ElectLeadersRequest request) {
    if (request.electionType() == UNCLEAN_TYPE) {
      return Priority.FAILOVER;
    }
    if (request.topicPartitions() == null) {
      return Priority.BULK;
    }
    long partitionCount =
        request.topicPartitions().stream().mapToLong(topic -> topic.partitions().length).sum();
    return Priority.forRecordCount(partitionCount) == Priority.BULK
        ? Priority.BULK
        : Priority.FAILOVER;
  }

  @Override
  public int getTimeoutMs(ElectLeadersRequest request) {
    return request.timeoutMs();
  }

  @Override
  public ElectLeadersResponse handle(
      ElectLeadersRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    Election election =
        switch (request.electionType()) {
          case PREFERRED_TYPE -> Election.PREFERRED;
          case UNCLEAN_TYPE -> Election.UNCLEAN;
          default ->
              throw new ApiException(
                  ErrorCode.INVALID_REQUEST,
                  "Unknown election type %d; expected 0 or 1.".formatted(request.electionType()));
        };
    var topics = new ArrayList<ElectLeadersResponse.Topic>();
    Stream<Target> targets =
        request.topicPartitions() == null
            ? selectAll(changes.buildImage(), election, topics)
            : selectListed(request.topicPartitions(), topics);
    new ElectionPass(
            targets.iterator(),
            election,
            changes.getMonotonicMs() + ANSWER_TIMEOUT_MS,
            /* isRetry= */ false)
        .runStep(changes);
    return new ElectLeadersResponse(0, ErrorCode.NONE.code(), topics);
  }

  /** One pass over the targets. Those that await a broker's answer get another. */
  private final class ElectionPass {
    private final Iterator<Target> targets;
    private final Election election;
    private final long deadlineMs;
    private final boolean isRetry;
    private final List<Target> waitingTargets = new ArrayList<>();

    ElectionPass(Iterator<Target> targets, Election election, long deadlineMs, boolean isRetry) {
      this.targets = targets;
      this.election = election;
      this.deadlineMs = deadlineMs;
      this.isRetry = isRetry;
    }

    void runStep(ChangeSet changes) {
      changes.allowSplit();
      for (int count = 0;
          count < LeaderElections.MAX_PARTITIONS_PER_STEP && targets.hasNext();
          count++) {
        Target target = targets.next();
        try {
          visitTarget(changes, target);
        } catch (ApiException e) {
          addResult(target, e.error(), e.getMessage());
        }
      }
      if (targets.hasNext()) {
        changes.continueWith(this::runStep);
      } else if (!waitingTargets.isEmpty()) {
        // The first pass, which makes the handover requests, can be paced for longer than the
        // timeout.
        long nextDeadlineMs =
            election == Election.PREFERRED && !isRetry
                ? changes.getMonotonicMs() + ANSWER_TIMEOUT_MS
                : deadlineMs;
        changes.continueAfterDelay(
            new ElectionPass(
                    waitingTargets.iterator(), election, nextDeadlineMs, /* isRetry= */ true)
                ::runStep);
      }
    }

    private void visitTarget(ChangeSet changes, Target target) {
      MetadataView image = changes.getImage();
      PartitionEntry entry = Lookups.requirePartition(image, target.topicName(), target.index());
      if (election == Election.UNCLEAN
          && changes.getMonotonicMs() < deadlineMs
          && awaitsLogAnswer.test(new PartitionKey(entry.topic().id(), entry.index()), image)) {
        waitingTargets.add(target);
        return;
      }
      // A log comparison or a return may have elected a leader during the wait.
      if ((isRetry && isSatisfied(image, entry, election))
          || tryElectLeader(changes, entry, election)) {
        addResult(target, ErrorCode.NONE, null);
      } else if (!isRetry || changes.getMonotonicMs() < deadlineMs) {
        waitingTargets.add(target);
      } else {
        throw new ApiException(
            ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE,
            "Leader %d has not handed over its acks=1 records within %d ms, because it or one of its followers lags. Repeat the election later."
                .formatted(entry.partition().leader(), ANSWER_TIMEOUT_MS));
      }
    }
  }

  /** Returns false if the leader has yet to hand over. */
  private boolean tryElectLeader(ChangeSet changes, PartitionEntry entry, Election election) {
    if (isSatisfied(changes.getImage(), entry, election)) {
      throw new ApiException(ErrorCode.ELECTION_NOT_NEEDED);
    }
    PartitionWriter.Outcome outcome =
        PartitionWriter.applyElection(
            rules, changes, entry, new PartitionEvent.Elect(election, MoveCause.REQUIRED));
    if (outcome.awaitsHandover()) {
      return false;
    }
    Partition next = outcome.partition();
    if (next.equals(entry.partition()) || !next.hasLeader()) {
      throw new ApiException(
          election == Election.PREFERRED
              ? ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE
              : ErrorCode.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    }
    return true;
  }

  /** A Towline transaction coordinator is preferred to a stock one, in any order of replicas. */
  private static boolean isSatisfied(MetadataView image, PartitionEntry entry, Election election) {
    Partition partition = entry.partition();
    return partition.hasLeader()
        && (election != Election.PREFERRED
            || partition.hasPreferredLeader()
            || (LeaderRanking.isStockCoordinator(image, entry.topic(), partition.replicas()[0])
                && !LeaderRanking.isStockCoordinator(image, entry.topic(), partition.leader())));
  }

  /**
   * Selects the partitions that need an election now; the others are left out of the response. The
   * stream adds each topic to {@code topics} when it reaches that topic.
   */
  private static Stream<Target> selectAll(
      MetadataImage image, Election election, List<ElectLeadersResponse.Topic> topics) {
    return image
        .getPartitions(
            election == Election.PREFERRED
                ? PartitionCondition.NOT_ON_PREFERRED_LEADER
                : PartitionCondition.LEADERLESS)
        .stream()
        .filter(entry -> !isSatisfied(image, entry, election))
        .map(entry -> {
          String name = entry.topic().name();
          if (topics.isEmpty() || !topics.getLast().topic().equals(name)) {
            topics.add(new ElectLeadersResponse.Topic(name, new ArrayList<>()));
          }
          return new Target(name, entry.index(), topics.getLast().partitionResult());
        });
  }

  /** Like {@link #selectAll}, for the partitions that a request lists. */
  private static Stream<Target> selectListed(
      List<ElectLeadersRequest.Topic> selection, List<ElectLeadersResponse.Topic> topics) {
    return selection.stream()
        .flatMap(topic -> {
          var results = new ArrayList<ElectLeadersResponse.Partition>(topic.partitions().length);
          topics.add(new ElectLeadersResponse.Topic(topic.topic(), results));
          return Arrays.stream(topic.partitions())
              .mapToObj(index -> new Target(topic.topic(), index, results));
        });
  }

  private static void addResult(Target target, ErrorCode error, @Nullable String message) {
    target.results().add(new ElectLeadersResponse.Partition(target.index(), error.code(), message));
  }
}
