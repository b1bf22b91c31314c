package io.towline.broker.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.partition.DiskExecutor;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.RemoteLogs;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.leader.ConfirmedLeaders;
import io.towline.broker.partition.leader.LeaderView;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TimestampedOffset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves ListOffsets and OffsetForLeaderEpoch. Only a confirmed leader answers a client. */
public final class OffsetLookups {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetLookups.class);
  private static final int FIRST_OFFSET_NOT_AVAILABLE_VERSION = 5;

  /** The version that introduced each special timestamp, from -1 downward. */
  private static final int[] SPECIAL_TIMESTAMP_VERSIONS = {1, 1, 7, 8, 9, 11};

  private static final TimestampedOffset NOT_FOUND = new TimestampedOffset(-1, -1, -1);

  private final Replicas replicas;
  private final DiskExecutor diskExecutor;

  public OffsetLookups(Replicas replicas, DiskExecutor diskExecutor) {
    this.diskExecutor = diskExecutor;
    this.replicas = replicas;
  }

  /**
   * Searches each log on its directory's threads, and calls {@code responder} on {@code executor}.
   */
  public void listOffsets(
      ListOffsetsRequest request,
      short version,
      Caller caller,
      Executor executor,
      Consumer<ListOffsetsResponse> responder) {
    Set<PartitionReplica> requested =
        replicas.findRequested(
            request.topics(),
            ListOffsetsRequest.Topic::name,
            topic ->
                topic.partitions().stream()
                    .filter(lookup -> needsConfirmation(request, lookup, caller))
                    .mapToInt(ListOffsetsRequest.Partition::partitionIndex),
            name -> caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, name));
    Map<PartitionReplica, CompletableFuture<RemoteLookup>> remote =
        startRemoteLookups(request, caller);
    Futures.handleResult(
        CompletableFuture.allOf(remote.values().toArray(CompletableFuture<?>[]::new)),
        (_, _) ->
            replicas
                .getConfirmer()
                .confirm(
                    requested,
                    executor,
                    confirmed ->
                        readOffsets(
                            request, version, caller, confirmed, remote, executor, responder)));
  }

  private Map<PartitionReplica, CompletableFuture<RemoteLookup>> startRemoteLookups(
      ListOffsetsRequest request, Caller caller) {
    var lookups = new LinkedHashMap<PartitionReplica, CompletableFuture<RemoteLookup>>();
    RemoteLogs remoteLogs = replicas.getBroker().findRemoteLogs();
    for (ListOffsetsRequest.Topic requested : request.topics()) {
      Topic topic = replicas.findTopic(requested.name(), Uuid.ZERO);
      if (remoteLogs != null
          && topic != null
          && caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())) {
        for (ListOffsetsRequest.Partition lookup : requested.partitions()) {
          PartitionReplica replica =
              replicas.find(new PartitionId(topic.id(), lookup.partitionIndex()));
          if (replica != null) {
            lookups.computeIfAbsent(
                replica, _ -> RemoteLookup.start(replica, lookup.timestamp(), remoteLogs));
          }
        }
      }
    }
    return lookups;
  }

  /** Calls {@code responder} on {@code executor}. */
  public void findEpochEnds(
      OffsetForLeaderEpochRequest request,
      Caller caller,
      Executor executor,
      Consumer<OffsetForLeaderEpochResponse> responder) {
    boolean isBroker = caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION);
    Set<PartitionReplica> requested =
        replicas.findRequested(
            request.topics(),
            OffsetForLeaderEpochRequest.Topic::topic,
            topic ->
                topic.partitions().stream()
                    .mapToInt(OffsetForLeaderEpochRequest.Partition::partition),
            name -> isBroker || caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, name));
    replicas
        .getConfirmer()
        .confirm(
            requested,
            executor,
            confirmed -> responder.accept(readEpochEnds(request, caller, isBroker, confirmed)));
  }

  private void readOffsets(
      ListOffsetsRequest request,
      short version,
      Caller caller,
      ConfirmedLeaders confirmed,
      Map<PartitionReplica, CompletableFuture<RemoteLookup>> remoteLookups,
      Executor executor,
      Consumer<ListOffsetsResponse> responder) {
    Map<List<Object>, Long> lookupCounts =
        request.topics().stream()
            .flatMap(topic ->
                topic.partitions().stream()
                    .map(lookup -> List.<Object>of(topic.name(), lookup.partitionIndex())))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    var topics = new ArrayList<ListOffsetsResponse.Topic>();
    var searches = new DirectoryTasks();
    for (ListOffsetsRequest.Topic topic : request.topics()) {
      var results = new ListOffsetsResponse.Partition[topic.partitions().size()];
      for (int index = 0; index < results.length; index++) {
        int resultIndex = index;
        ListOffsetsRequest.Partition lookup = topic.partitions().get(index);
        boolean isDuplicate =
            lookupCounts.getOrDefault(List.of(topic.name(), lookup.partitionIndex()), 0L) > 1;
        Runnable read =
            () ->
                results[resultIndex] =
                    readOffset(
                        request,
                        version,
                        caller,
                        confirmed,
                        remoteLookups,
                        topic.name(),
                        lookup,
                        isDuplicate);
        PartitionReplica searched =
            RemoteLookup.isSearch(lookup.timestamp())
                ? findReplica(topic.name(), lookup.partitionIndex())
                : null;
        if (searched != null) {
          searches.addTask(searched.getStore(), read);
        } else {
          read.run();
        }
      }
      topics.add(new ListOffsetsResponse.Topic(topic.name(), Arrays.asList(results)));
    }
    searches.runTasks(
        diskExecutor, executor, () -> responder.accept(new ListOffsetsResponse(0, topics)));
  }

  private @Nullable PartitionReplica findReplica(String topicName, int index) {
    Topic topic = replicas.findTopic(topicName, Uuid.ZERO);
    return topic == null ? null : replicas.find(new PartitionId(topic.id(), index));
  }

  private ListOffsetsResponse.Partition readOffset(
      ListOffsetsRequest request,
      short version,
      Caller caller,
      ConfirmedLeaders confirmed,
      Map<PartitionReplica, CompletableFuture<RemoteLookup>> remoteLookups,
      String topic,
      ListOffsetsRequest.Partition lookup,
      boolean isDuplicate) {
    ErrorCode error = ErrorCode.NONE;
    TimestampedOffset found = NOT_FOUND;
    try {
      checkTimestamp(lookup.timestamp(), version);
      PartitionReplica replica =
          replicas.require(caller, AclOperation.DESCRIBE, topic, lookup.partitionIndex());
      if (isDuplicate) {
        throw new ApiException(ErrorCode.INVALID_REQUEST);
      }
      if (request.replicaId() == FetchRequest.ANY_REPLICA_READER_ID
          && lookup.timestamp() == ListOffsetsRequest.EARLIEST_LOCAL) {
        // As on stock, this describes one replica, in any role.
        return new ListOffsetsResponse.Partition(
            lookup.partitionIndex(), error.code(), -1, replica.getLog().getStartOffset(), -1);
      }
      LeaderView leader = replica.getLeaderView(lookup.currentLeaderEpoch());
      if (needsConfirmation(request, lookup, caller)) {
        confirmed.requireLeader(replica, leader.leaderEpoch());
      }
      CompletableFuture<RemoteLookup> remote =
          remoteLookups.getOrDefault(replica, completedFuture(RemoteLookup.NONE));
      if (remote.isCompletedExceptionally()) {
        throw new IOException(remote.exceptionNow());
      }
      if (remote.join().endOffset() < 0
          && replica.getPolicy().tiered().isEnabled()
          && lookup.timestamp() <= ListOffsetsRequest.LATEST_TIERED) {
        // This replica did not lead when the request arrived.
        throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
      }
      TimestampedOffset candidate =
          findOffset(leader, lookup.timestamp(), version, request, remote.join());
      replica.getReads().confirmRead(leader.log(), leader.leaderEpoch());
      found = candidate;
    } catch (ApiException e) {
      error = e.error();
    } catch (IOException e) {
      LOG.error(
          "Cannot search {}-{} by timestamp: {}", topic, lookup.partitionIndex(), e.toString());
      error = ErrorCode.KAFKA_STORAGE_ERROR;
    }
    return new ListOffsetsResponse.Partition(
        lookup.partitionIndex(),
        error.code(),
        found.timestamp(),
        found.offset(),
        found.leaderEpoch());
  }

  private OffsetForLeaderEpochResponse readEpochEnds(
      OffsetForLeaderEpochRequest request,
      Caller caller,
      boolean isBroker,
      ConfirmedLeaders confirmed) {
    var topics = new ArrayList<OffsetForLeaderEpochResponse.Topic>();
    for (OffsetForLeaderEpochRequest.Topic topic : request.topics()) {
      var results = new ArrayList<OffsetForLeaderEpochResponse.Partition>();
      for (OffsetForLeaderEpochRequest.Partition lookup : topic.partitions()) {
        ErrorCode error = ErrorCode.NONE;
        var end = new EpochCache.EpochEnd(-1, -1);
        try {
          PartitionReplica replica =
              isBroker
                  ? replicas.require(topic.topic(), lookup.partition())
                  : replicas.require(
                      caller, AclOperation.DESCRIBE, topic.topic(), lookup.partition());
          int leaderEpoch = replica.getLeaderView(lookup.currentLeaderEpoch()).leaderEpoch();
          confirmed.requireLeader(replica, leaderEpoch);
          end = replica.getReads().findEpochEnd(leaderEpoch, lookup.leaderEpoch()).orElse(end);
        } catch (ApiException e) {
          error = e.error();
        }
        results.add(
            new OffsetForLeaderEpochResponse.Partition(
                error.code(), lookup.partition(), end.epoch(), end.endOffset()));
      }
      topics.add(new OffsetForLeaderEpochResponse.Topic(topic.topic(), results));
    }
    return new OffsetForLeaderEpochResponse(0, topics);
  }

  /**
   * A follower's leader epoch fences its lookup, as it does its Fetch. A stock follower cannot take
   * part in a confirmation: its fetcher thread blocks until the response.
   */
  private static boolean needsConfirmation(
      ListOffsetsRequest request, ListOffsetsRequest.Partition lookup, Caller caller) {
    return request.replicaId() < 0
        || lookup.currentLeaderEpoch() < 0
        || !caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION);
  }

  private static TimestampedOffset findOffset(
      LeaderView leader,
      long timestamp,
      short version,
      ListOffsetsRequest request,
      RemoteLookup remote)
      throws IOException {

    PartitionLog log = leader.log();
    if (timestamp == ListOffsetsRequest.EARLIEST) {
      return describeOffset(leader, log.getLogStartOffset());
    }
    if (timestamp == ListOffsetsRequest.EARLIEST_LOCAL) {
      return describeOffset(leader, log.getStartOffset());
    }
    if (timestamp == ListOffsetsRequest.LATEST_TIERED) {
      return remote.endOffset() > log.getLogStartOffset()
          ? describeOffset(leader, remote.endOffset() - 1)
          : NOT_FOUND;
    }
    if (timestamp == ListOffsetsRequest.EARLIEST_PENDING_UPLOAD) {
      return remote.endOffset() < 0
          ? NOT_FOUND
          : describeOffset(leader, Math.max(remote.endOffset(), log.getLogStartOffset()));
    }
    boolean isFollower = request.replicaId() >= 0;
    long visibleOffset =
        request.isolationLevel() == 0 ? leader.highWatermark() : leader.lastStableOffset();
    long maxOffset = isFollower ? log.getEndOffset() : visibleOffset;
    Optional<TimestampedOffset> match =
        timestamp >= 0
            ? remote.mergeSearches(
                log, timestamp, maxOffset, log.findByTimestamp(timestamp, maxOffset))
            : Optional.empty();
    if (match.isPresent()) {
      return match.get();
    }
    // The remaining answers depend on the high watermark, and must not appear to move backward.
    boolean mayDecrease =
        !leader.isHighWatermarkCurrent()
            || (request.isolationLevel() != 0 && !leader.isStableOffsetReplicated());
    if (!isFollower && mayDecrease) {
      throw new ApiException(
          version >= FIRST_OFFSET_NOT_AVAILABLE_VERSION
              ? ErrorCode.OFFSET_NOT_AVAILABLE
              : ErrorCode.LEADER_NOT_AVAILABLE);
    }
    if (timestamp == ListOffsetsRequest.LATEST) {
      return new TimestampedOffset(-1, maxOffset, leader.leaderEpoch());
    }
    return timestamp == ListOffsetsRequest.MAX_TIMESTAMP
        ? remote
            .mergeSearches(log, timestamp, maxOffset, log.findMaxTimestamp(maxOffset))
            .orElse(NOT_FOUND)
        : NOT_FOUND;
  }

  private static TimestampedOffset describeOffset(LeaderView leader, long offset) {
    PartitionLog log = leader.log();
    return new TimestampedOffset(
        -1,
        offset,
        offset == log.getEndOffset()
            ? leader.leaderEpoch()
            : log.getEpochHistory().getEpochAt(offset));
  }

  private static void checkTimestamp(long timestamp, short version) {
    if (timestamp < -SPECIAL_TIMESTAMP_VERSIONS.length
        || (timestamp < 0 && version < SPECIAL_TIMESTAMP_VERSIONS[(int) -timestamp - 1])) {
      throw new ApiException(ErrorCode.UNSUPPORTED_VERSION);
    }
  }
}
