package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the preferred or unclean elections that an operator asks for. */
public final class ElectLeadersHandler
    implements RequestHandler<ElectLeadersRequest, ElectLeadersResponse> {
  private static final byte PREFERRED_TYPE = 0;
  private static final byte UNCLEAN_TYPE = 1;

  /** A partition to elect for, and the list of the response that receives its result. */
  private record Target(
      String topicName, int index, List<ElectLeadersResponse.Partition> results) {}

  private final ElectionRules rules;

  public ElectLeadersHandler(ElectionRules rules) {
    this.rules = rules;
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
    List<ElectLeadersRequest.Topic> selection =
        request.topicPartitions() == null
            ? selectAll(changes.getImage(), election)
            : request.topicPartitions();
    var targets = new ArrayList<Target>();
    ElectLeadersResponse response = beginResponse(selection, targets::add);
    runStep(changes, targets.iterator(), election);
    return response;
  }

  private void runStep(ChangeSet changes, Iterator<Target> targets, Election election) {
    changes.allowSplit();
    for (int count = 0;
        count < LeaderElections.MAX_PARTITIONS_PER_STEP && targets.hasNext();
        count++) {
      Target target = targets.next();
      try {
        electLeader(
            changes,
            Lookups.requirePartition(changes.getImage(), target.topicName(), target.index()),
            election);
        addResult(target, ErrorCode.NONE, null);
      } catch (ApiException e) {
        addResult(target, e.error(), e.getMessage());
      }
    }
    if (targets.hasNext()) {
      changes.continueWith(nextChanges -> runStep(nextChanges, targets, election));
    }
  }

  private void electLeader(ChangeSet changes, PartitionEntry entry, Election election) {
    if (isSatisfied(entry.partition(), election)) {
      throw new ApiException(ErrorCode.ELECTION_NOT_NEEDED);
    }
    int previousRecordCount = changes.getRecordCount();
    new PartitionChange(rules, changes, entry).append(election);
    if (changes.getRecordCount() == previousRecordCount
        || !requireNonNull(changes.getImage().getPartition(entry.topic().id(), entry.index()))
            .hasLeader()) {
      throw new ApiException(
          election == Election.PREFERRED
              ? ErrorCode.PREFERRED_LEADER_NOT_AVAILABLE
              : ErrorCode.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    }
  }

  private static boolean isSatisfied(Partition partition, Election election) {
    return election == Election.PREFERRED ? partition.hasPreferredLeader() : partition.hasLeader();
  }

  /** Selects the partitions that need an election; the others are left out of the response. */
  private static List<ElectLeadersRequest.Topic> selectAll(MetadataView image, Election election) {
    var indexesByTopic = new LinkedHashMap<String, IntArrayList>();
    for (PartitionEntry entry :
        image.getPartitions(
            election == Election.PREFERRED
                ? PartitionCondition.NOT_ON_PREFERRED_LEADER
                : PartitionCondition.LEADERLESS)) {
      indexesByTopic
          .computeIfAbsent(entry.topic().name(), _ -> new IntArrayList())
          .add(entry.index());
    }
    return indexesByTopic.entrySet().stream()
        .map(topic -> new ElectLeadersRequest.Topic(topic.getKey(), topic.getValue().toIntArray()))
        .toList();
  }

  /** Returns a response without results, and passes each of its partitions to {@code visitor}. */
  private static ElectLeadersResponse beginResponse(
      List<ElectLeadersRequest.Topic> selection, Consumer<Target> visitor) {
    var topics = new ArrayList<ElectLeadersResponse.Topic>(selection.size());
    for (ElectLeadersRequest.Topic topic : selection) {
      var results = new ArrayList<ElectLeadersResponse.Partition>(topic.partitions().length);
      for (int index : topic.partitions()) {
        visitor.accept(new Target(topic.topic(), index, results));
      }
      topics.add(new ElectLeadersResponse.Topic(topic.topic(), results));
    }
    return new ElectLeadersResponse(0, ErrorCode.NONE.code(), topics);
  }

  private static void addResult(Target target, ErrorCode error, @Nullable String message) {
    target.results().add(new ElectLeadersResponse.Partition(target.index(), error.code(), message));
  }
}
