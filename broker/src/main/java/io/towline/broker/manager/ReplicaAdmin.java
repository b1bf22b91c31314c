package io.towline.broker.manager;

import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.leader.ConfirmedLeaders;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.TopicNames;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DeleteRecordsResponse;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.DescribeProducersResponse;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves DeleteRecords and DescribeProducers. */
public final class ReplicaAdmin {
  private static final long POLL_INTERVAL_MS = 5;

  /**
   * The minimum timeout for the leader's own sync. On stock, timeoutMs applies only to followers.
   */
  private static final long MIN_SYNC_TIMEOUT_MS = 5_000;

  /** A partition of DeleteRecords: refused with {@code error}, or waiting for {@code offset}. */
  private record Deletion(
      int index, @Nullable PartitionReplica replica, long offset, ErrorCode error) {
    /** Returns the answer if it were due now, which is a timeout while a replica is behind. */
    DeleteRecordsResponse.Partition getResult() {
      try {
        long lowWatermark = replica == null ? -1 : replica.getLowWatermark();
        boolean isIncomplete =
            lowWatermark < offset
                || (replica != null && replica.getLeadership().mayHaveFormerLeaderBelow(offset));
        return new DeleteRecordsResponse.Partition(
            index, lowWatermark, (isIncomplete ? ErrorCode.REQUEST_TIMED_OUT : error).code());
      } catch (ApiException e) {
        return new DeleteRecordsResponse.Partition(index, -1, e.error().code());
      }
    }

    /** Waiting for a fenced replica would make the client's call time out for every partition. */
    boolean isWaiting() {
      return getResult().errorCode() == ErrorCode.REQUEST_TIMED_OUT.code()
          && replica != null
          && !replica.isDeletionBlocked(offset);
    }

    boolean isWaitingForLeader() {
      return replica != null && isWaiting() && replica.getDurableStartOffset() < offset;
    }
  }

  private record TopicDeletions(String name, List<Deletion> deletions) {}

  private final Replicas replicas;

  public ReplicaAdmin(Replicas replicas) {
    this.replicas = replicas;
  }

  /**
   * Advances start offsets, and responds once they are durable here, the live and the electable
   * replicas have followed, and no former leader can serve the deleted records.
   */
  public void deleteRecords(
      DeleteRecordsRequest request,
      Caller caller,
      Scheduler scheduler,
      Consumer<DeleteRecordsResponse> responder) {
    long deadlineMs = scheduler.getNowMs() + request.timeoutMs();
    long syncDeadlineMs = scheduler.getNowMs() + MIN_SYNC_TIMEOUT_MS;
    Set<PartitionReplica> requested =
        replicas.findRequested(
            request.topics(),
            DeleteRecordsRequest.Topic::name,
            topic ->
                topic.partitions().stream()
                    .mapToInt(DeleteRecordsRequest.Partition::partitionIndex),
            name -> caller.isAllowed(AclOperation.DELETE, ResourceType.TOPIC, name));
    replicas
        .getConfirmer()
        .confirm(
            requested,
            scheduler,
            confirmed ->
                awaitDeletions(
                    startDeletions(request, caller, confirmed),
                    scheduler,
                    deadlineMs,
                    syncDeadlineMs,
                    responder));
  }

  /**
   * Calls {@code responder} on {@code executor}. A follower describes its own replica, as on stock.
   */
  public void describeProducers(
      DescribeProducersRequest request,
      Caller caller,
      Executor executor,
      Consumer<DescribeProducersResponse> responder) {
    Set<PartitionReplica> requested =
        replicas.findRequested(
            request.topics(),
            DescribeProducersRequest.Topic::name,
            topic -> Arrays.stream(topic.partitionIndexes()),
            name -> caller.isAllowed(AclOperation.READ, ResourceType.TOPIC, name));
    requested.removeIf(replica -> !replica.isLeader());
    replicas
        .getConfirmer()
        .confirm(
            requested,
            executor,
            confirmed ->
                responder.accept(
                    readProducers(
                        request,
                        caller,
                        replica ->
                            requested.contains(replica)
                                && !confirmed.contains(replica, replica.getLeaderEpoch()))));
  }

  private List<TopicDeletions> startDeletions(
      DeleteRecordsRequest request, Caller caller, ConfirmedLeaders confirmed) {
    return request.topics().stream()
        .map(topic ->
            new TopicDeletions(
                topic.name(),
                topic.partitions().stream()
                    .map(partition -> startDeletion(topic.name(), partition, caller, confirmed))
                    .toList()))
        .toList();
  }

  private DescribeProducersResponse readProducers(
      DescribeProducersRequest request, Caller caller, Predicate<PartitionReplica> isUnconfirmed) {
    // A repeated partition shares one list.
    var producersByReplica =
        new HashMap<PartitionReplica, List<DescribeProducersResponse.Producer>>();
    return new DescribeProducersResponse(
        0,
        request.topics().stream()
            .map(topic ->
                new DescribeProducersResponse.Topic(
                    topic.name(),
                    Arrays.stream(topic.partitionIndexes())
                        .mapToObj(index ->
                            describePartition(
                                topic.name(), index, caller, isUnconfirmed, producersByReplica))
                        .toList()))
            .toList());
  }

  private DescribeProducersResponse.Partition describePartition(
      String topic,
      int index,
      Caller caller,
      Predicate<PartitionReplica> isUnconfirmed,
      Map<PartitionReplica, List<DescribeProducersResponse.Producer>> producersByReplica) {
    try {
      TopicNames.validate(topic);
      PartitionReplica replica = replicas.require(caller, AclOperation.READ, topic, index);
      if (isUnconfirmed.test(replica)) {
        throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      }
      return new DescribeProducersResponse.Partition(
          index,
          ErrorCode.NONE.code(),
          null,
          producersByReplica.computeIfAbsent(replica, PartitionReplica::describeProducers));
    } catch (ApiException e) {
      return new DescribeProducersResponse.Partition(
          index, e.error().code(), e.getMessage(), List.of());
    }
  }

  private Deletion startDeletion(
      String topic,
      DeleteRecordsRequest.Partition partition,
      Caller caller,
      ConfirmedLeaders confirmed) {
    int index = partition.partitionIndex();
    try {
      PartitionReplica replica = replicas.require(caller, AclOperation.DELETE, topic, index);
      if (TopicNames.isInternal(topic)) {
        throw new ApiException(ErrorCode.INVALID_TOPIC_EXCEPTION);
      }
      confirmed.requireLeader(
          replica, replica.getLeaderView(PartitionReplica.ANY_EPOCH).leaderEpoch());
      return new Deletion(
          index, replica, replica.deleteRecords(partition.offset()), ErrorCode.NONE);
    } catch (ApiException e) {
      return new Deletion(index, null, -1, e.error());
    }
  }

  private static void awaitDeletions(
      List<TopicDeletions> topics,
      Scheduler scheduler,
      long deadlineMs,
      long syncDeadlineMs,
      Consumer<DeleteRecordsResponse> responder) {
    long nowMs = scheduler.getNowMs();
    boolean isWaiting =
        topics.stream()
            .flatMap(topic -> topic.deletions.stream())
            .anyMatch(deletion ->
                nowMs < deadlineMs
                    ? deletion.isWaiting()
                    : nowMs < syncDeadlineMs && deletion.isWaitingForLeader());
    // Each poll visits every partition, so a large request polls less often.
    long intervalMs =
        POLL_INTERVAL_MS + topics.stream().mapToLong(topic -> topic.deletions.size()).sum() / 100;
    if (isWaiting) {
      scheduler.schedule(
          () -> awaitDeletions(topics, scheduler, deadlineMs, syncDeadlineMs, responder),
          intervalMs);
    } else {
      List<DeleteRecordsResponse.Topic> results =
          topics.stream()
              .map(topic ->
                  new DeleteRecordsResponse.Topic(
                      topic.name, topic.deletions.stream().map(Deletion::getResult).toList()))
              .toList();
      responder.accept(new DeleteRecordsResponse(0, results));
    }
  }
}
