package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.network.Futures;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.storage.EpochCache;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.stock.LeaderEpochFile;
import io.towline.storage.stock.StockProducers;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a follower skip what its leader has only in the remote store. It takes the leader epochs and
 * the producers from the remote segment that precedes the leader's local records. Thread-safe.
 */
final class FollowerRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerRebuild.class);
  private static final int RETRY_DELAY_MS = 1_000;

  /**
   * The leader's log has the records of {@code segment} up to {@code endOffset}, if it has their
   * epoch that long.
   */
  private record Candidate(RemoteSegment segment, long endOffset) {}

  private final LocalBroker broker;
  private final LeaderRequests requests;
  private final MetadataTopic metadata;
  private final SegmentReader reader;
  private final RemoteProducers producers;
  private final Set<PartitionId> runningIds = ConcurrentHashMap.newKeySet();

  FollowerRebuild(
      LocalBroker broker,
      LeaderRequests requests,
      MetadataTopic metadata,
      SegmentReader reader,
      RemoteProducers producers) {
    this.broker = broker;
    this.requests = requests;
    this.metadata = metadata;
    this.reader = reader;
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
                            .thenCompose(candidate ->
                                requests
                                    .listOffset(leader, ListOffsetsRequest.EARLIEST)
                                    .thenCompose(startOffset ->
                                        restartLog(
                                            replica,
                                            leaderEpoch,
                                            catalog,
                                            candidate,
                                            startOffset)))));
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
        .findEpochEnd(leader, candidate.segment.epochs().getEpochAt(candidate.endOffset - 1))
        .thenCompose(endOffset ->
            endOffset >= candidate.endOffset
                ? completedFuture(candidate)
                : selectCandidate(leader, candidates));
  }

  private CompletableFuture<Void> restartLog(
      PartitionReplica replica,
      int leaderEpoch,
      SegmentCatalog catalog,
      Candidate candidate,
      long startOffset) {
    long endOffset = candidate.endOffset;
    if (startOffset >= endOffset) {
      // The next fetch gets OFFSET_OUT_OF_RANGE.
      return completedFuture(null);
    }
    return reader
        .readIndex(candidate.segment, RemoteStore.IndexType.LEADER_EPOCH)
        .thenCompose(content -> {
          EpochCache history = LeaderEpochFile.parseEpochs(content).truncateFromEnd(endOffset);
          if (history.getLastEpoch() != candidate.segment.epochs().getEpochAt(endOffset - 1)) {
            throw reader.rejectIndex(candidate.segment, RemoteStore.IndexType.LEADER_EPOCH);
          }
          // The uploader may have applied a DeleteRecords that this leader missed.
          long knownOffset = Math.max(startOffset, history.entries().getFirst().startOffset());
          return producers
              .readProducers(new RemoteView(catalog, history, knownOffset), endOffset)
              .thenAccept(state -> {
                synchronized (replica) {
                  if (replica.isFollowing(leaderEpoch)
                      && replica.getLog().getEndOffset() < endOffset) {
                    replica
                        .getReplicaLog()
                        .getReplicator()
                        .restartAfterPrefix(
                            new RemotePrefix(
                                knownOffset,
                                endOffset,
                                history,
                                StockProducers.listOpenTransactions(state)),
                            state,
                            broker.getScheduler().getWallClockMs());
                    replica.getStateTransfer().clearSources();
                  }
                }
              });
        });
  }
}
