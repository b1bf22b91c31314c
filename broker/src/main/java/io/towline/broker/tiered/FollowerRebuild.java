package io.towline.broker.tiered;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.storage.EpochCache;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.stock.StockProducers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a follower skip what its leader has only in the remote store. It takes the leader epochs
 * from the leader, and the producers from the remote segment that precedes the leader's local
 * records. Thread-safe.
 */
final class FollowerRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerRebuild.class);
  private static final int RETRY_DELAY_MS = 1_000;

  /**
   * The leader's log has the records of {@code segment} up to {@code endOffset}, if it has their
   * epoch that long.
   */
  private record Candidate(RemoteSegment segment, long endOffset) {
    int getLastEpoch() {
      return segment.epochs().getEpochAt(endOffset - 1);
    }
  }

  private final LocalBroker broker;
  private final LeaderRequests requests;
  private final MetadataTopic metadata;
  private final RemoteProducers producers;
  private final Set<PartitionId> runningIds = ConcurrentHashMap.newKeySet();

  FollowerRebuild(
      LocalBroker broker,
      LeaderRequests requests,
      MetadataTopic metadata,
      RemoteProducers producers) {
    this.broker = broker;
    this.requests = requests;
    this.metadata = metadata;
    this.producers = producers;
  }

  /**
   * Does nothing while an earlier call is running. The follower's next fetch repeats a failed one.
   */
  void startRebuild(PartitionReplica replica, int leaderId, int leaderEpoch) {
    if (!runningIds.add(replica.getId())) {
      return;
    }
    var leader =
        new LeaderRequests.Target(replica.getTopic(), replica.getId(), leaderId, leaderEpoch);
    CompletableFuture<Void> rebuild =
        requests
            .listOffset(leader, ListOffsetsRequest.EARLIEST_LOCAL)
            .thenCompose(localStartOffset ->
                metadata
                    .readCatalog(replica.getId())
                    .thenCompose(catalog ->
                        selectCandidate(
                                leader, listCandidates(catalog, localStartOffset).iterator())
                            .thenCompose(
                                candidate -> restartLog(replica, leader, catalog, candidate))));
    Futures.handleResult(
        rebuild,
        (_, failure) -> {
          if (failure == null) {
            runningIds.remove(replica.getId());
          } else {
            LOG.warn(
                "Cannot start {} from the remote store, and will keep trying: {}",
                replica,
                Futures.unwrapFailure(failure).toString());
            broker
                .getScheduler()
                .schedule(() -> runningIds.remove(replica.getId()), RETRY_DELAY_MS);
          }
        });
  }

  /** A whole segment comes first, since its snapshot spares a replay. */
  private static List<Candidate> listCandidates(SegmentCatalog catalog, long localStartOffset) {
    List<RemoteSegment> copies = catalog.listCopiesAt(localStartOffset - 1);
    return Stream.concat(
            copies.stream().map(segment -> new Candidate(segment, segment.endOffset())),
            copies.stream().map(segment -> new Candidate(segment, localStartOffset)))
        .distinct()
        .toList();
  }

  private CompletableFuture<Candidate> selectCandidate(
      LeaderRequests.Target leader, Iterator<Candidate> candidates) {
    if (!candidates.hasNext()) {
      return failedFuture(
          new IOException(
              "No remote segment precedes the local records of broker " + leader.leaderId()));
    }
    Candidate candidate = candidates.next();
    return requests
        .findEpochEnd(leader, candidate.getLastEpoch())
        .thenCompose(end ->
            end.epoch() == candidate.getLastEpoch() && end.endOffset() >= candidate.endOffset
                ? completedFuture(candidate)
                : selectCandidate(leader, candidates));
  }

  /**
   * Returns the leader's epochs up to the end of {@code candidate}, with one request for each. The
   * segment's own list has no checksum, and a wrong start in it would delete records.
   */
  private CompletableFuture<EpochCache> fetchHistory(
      LeaderRequests.Target leader, Candidate candidate) {
    var entries = new ArrayDeque<EpochCache.Entry>();
    var last =
        new AtomicReference<>(
            new EpochCache.EpochEnd(candidate.getLastEpoch(), candidate.endOffset));
    return AsyncLoop.repeatWhile(
            () -> {
              EpochCache.EpochEnd current = requireNonNull(last.get());
              CompletableFuture<EpochCache.EpochEnd> lookup =
                  current.epoch() == 0
                      ? completedFuture(new EpochCache.EpochEnd(EpochCache.NO_EPOCH, 0))
                      : requests.findEpochEnd(leader, current.epoch() - 1);
              return lookup.thenApply(previous -> {
                if (previous.endOffset() < 0) {
                  throw new ApiException(
                      ErrorCode.UNKNOWN_LEADER_EPOCH,
                      "Broker %d has no end of leader epoch %d"
                          .formatted(leader.leaderId(), current.epoch() - 1));
                }
                // Every epoch before the leader's first ends where that one starts.
                if (previous.endOffset() >= current.endOffset()) {
                  return false;
                }
                entries.addFirst(new EpochCache.Entry(current.epoch(), previous.endOffset()));
                last.set(previous);
                return previous.endOffset() > 0;
              });
            },
            broker.getScheduler())
        .thenApply(_ -> new EpochCache(List.copyOf(entries)));
  }

  private CompletableFuture<Void> restartLog(
      PartitionReplica replica,
      LeaderRequests.Target leader,
      SegmentCatalog catalog,
      Candidate candidate) {
    // The start offset is read last, since the epochs below it may have been removed meanwhile.
    return fetchHistory(leader, candidate)
        .thenCompose(history ->
            requests
                .listOffset(leader, ListOffsetsRequest.EARLIEST)
                .thenCompose(startOffset ->
                    // Otherwise, the next fetch gets OFFSET_OUT_OF_RANGE.
                    startOffset < candidate.endOffset && !history.entries().isEmpty()
                        ? installPrefix(
                            replica,
                            leader.leaderEpoch(),
                            new RemoteView(
                                catalog,
                                history.truncateFromStart(startOffset),
                                Math.max(startOffset, history.entries().getFirst().startOffset())),
                            candidate.endOffset)
                        : completedFuture(null)));
  }

  private CompletableFuture<Void> installPrefix(
      PartitionReplica replica, int leaderEpoch, RemoteView view, long endOffset) {
    return producers
        .readProducers(view, endOffset)
        .thenAccept(state -> {
          synchronized (replica) {
            if (replica.isFollowing(leaderEpoch) && replica.getLog().getEndOffset() < endOffset) {
              replica
                  .getReplicaLog()
                  .getReplicator()
                  .restartAfterPrefix(
                      new RemotePrefix(
                          view.startOffset(),
                          endOffset,
                          view.history(),
                          StockProducers.listOpenTransactions(state)),
                      state,
                      broker.getScheduler().getWallClockMs());
              replica.getStateTransfer().clearSources();
            }
          }
        });
  }
}
