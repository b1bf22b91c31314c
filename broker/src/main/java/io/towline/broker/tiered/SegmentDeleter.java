package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.config.Config;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes remote segments that no replica can need again. Thread-safe. */
final class SegmentDeleter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDeleter.class);

  /** Bounds a batch of metadata, and how long one partition occupies a task. */
  private static final int MAX_SEGMENT_COUNT = 100;

  /**
   * An upload has ended this many copy timeouts after its start, two of which it may wait for a
   * thread.
   */
  private static final int UPLOAD_TIMEOUT_COUNT = 4;

  private final LocalBroker broker;
  private final TieredEnvironment environment;
  private final MetadataTopic metadata;
  private final TieredRetention retention;
  private final long maxUploadMs;

  SegmentDeleter(
      Config config,
      LocalBroker broker,
      TieredEnvironment environment,
      MetadataTopic metadata,
      TieredRetention retention) {
    this.broker = broker;
    this.environment = environment;
    this.metadata = metadata;
    this.retention = retention;
    maxUploadMs = (long) UPLOAD_TIMEOUT_COUNT * config.get(RemoteStoreSettings.COPY_TIMEOUT_MS);
  }

  /** Deletes some obsolete segments of a leader's log, and returns whether it found any. */
  CompletableFuture<Boolean> deleteObsolete(PartitionReplica replica, SegmentCatalog catalog) {
    long lowWatermark;
    synchronized (replica) {
      if (!replica.isLeader()) {
        return completedFuture(false);
      }
      // Every electable replica durably starts there, so no successor serves what is below it.
      lowWatermark = replica.getLowWatermark();
    }
    PartitionLog log = replica.getLog();
    if (replica.getPolicy().tiered().deletesRemoteRecords()
        && lowWatermark >= log.getStartOffset()) {
      BooleanSupplier isDisabled =
          () -> replica.isLeader() && replica.getPolicy().tiered().deletesRemoteRecords();
      return retention
          .alignStartOffset(replica, catalog)
          .thenCompose(isAligned ->
              isAligned ? deleteAll(replica.getId(), catalog, isDisabled) : completedFuture(false));
    }
    RemoteView view = RemoteView.of(catalog, log);
    return deleteSegments(
        replica.getId(),
        catalog,
        segment ->
            segment.endOffset() <= lowWatermark
                || (segment.state() == RemoteSegment.State.COPY_STARTED
                    && isCovered(view, segment)));
  }

  /**
   * Replaces a copy that was finished after a longer one with the same records, and returns whether
   * it found one. Stock would look for the longer one's later records in it, and find none.
   */
  CompletableFuture<Boolean> withdrawNestedCopies(
      PartitionReplica replica, SegmentCatalog catalog) {
    PartitionLog log = replica.getLog();
    for (RemoteSegment nested : catalog.listNestedCopies()) {
      // Another follower may not know of the unclean election for which this copy was made.
      if (!replica.isLeader() && nested.brokerId() != broker.getId()) {
        continue;
      }
      long highWatermark;
      RemoteView view;
      synchronized (log) {
        highWatermark = log.getHighWatermark();
        view = RemoteView.of(catalog, log);
      }
      long offset = Math.max(nested.baseOffset(), view.startOffset());
      List<RemoteSegment> copies =
          catalog.listEnclosingCopies(nested).stream()
              .filter(copy ->
                  copy.endOffset() <= highWatermark
                      && copy.findSharedEnd(offset, view.history()) == copy.endOffset())
              .toList();
      if (!copies.isEmpty()) {
        LOG.info("Withdrawing the {}, which hides the {} from stock", nested, copies.getLast());
        // The repeated state makes the longer copy the latest with its start offset again.
        return metadata
            .writeStates(
                replica.getId(),
                List.of(
                    changeState(copies.getLast(), RemoteSegment.State.COPY_FINISHED),
                    changeState(nested, RemoteSegment.State.DELETE_STARTED)))
            .thenApply(_ -> true);
      }
    }
    return completedFuture(false);
  }

  /** Deletes the objects of abandoned uploads again, and returns whether any were due. */
  CompletableFuture<Boolean> repeatDeletions(SegmentCatalog catalog) {
    AbandonedUploads uploads = catalog.getAbandonedUploads();
    long nowMs = broker.getScheduler().getNowMs();
    List<RemoteSegment> due =
        uploads.listDue(nowMs, maxUploadMs).stream().limit(MAX_SEGMENT_COUNT).toList();
    return AsyncLoop.forEach(
            due,
            segment ->
                environment
                    .store()
                    .deleteSegment(segment)
                    .thenRun(() -> uploads.recordDeletion(segment, nowMs)),
            environment.scheduler())
        .thenApply(_ -> !due.isEmpty());
  }

  /**
   * Deletes some segments of a partition whose topic the image lacks, and returns whether it found
   * any.
   */
  CompletableFuture<Boolean> deleteTopicSegments(PartitionId id, SegmentCatalog catalog) {
    // A recovered quorum may have lost the topic's creation.
    return deleteAll(
        id,
        catalog,
        () ->
            broker.getImage().getTopic(id.topicId()) == null
                && !BrokerConfigs.isRetentionPaused(broker.getImage()));
  }

  /**
   * {@code condition} is tested once the metadata is known to be later than the deleted segments.
   */
  private CompletableFuture<Boolean> deleteAll(
      PartitionId id, SegmentCatalog catalog, BooleanSupplier condition) {
    Set<RemoteSegment.Id> known =
        catalog.listSegments().stream().map(RemoteSegment::id).collect(Collectors.toSet());
    return known.isEmpty()
        ? completedFuture(false)
        : broker
            .confirmMetadata()
            .thenCompose(isCurrent ->
                isCurrent && condition.getAsBoolean()
                    ? deleteSegments(id, catalog, segment -> known.contains(segment.id()))
                    : completedFuture(false));
  }

  /**
   * An unfinished upload may be finished, and a replica may rely on it, just before its deletion is
   * committed. So other segments must have its records.
   */
  private static boolean isCovered(RemoteView view, RemoteSegment segment) {
    List<SegmentCatalog.Span> spans =
        view.catalog()
            .listSpans(
                Math.max(segment.baseOffset(), view.startOffset()),
                segment.endOffset(),
                view.history());
    return !spans.isEmpty() && spans.getLast().endOffset() >= segment.endOffset();
  }

  private CompletableFuture<Boolean> deleteSegments(
      PartitionId id, SegmentCatalog catalog, Predicate<RemoteSegment> isObsolete) {
    long nowMs = broker.getScheduler().getNowMs();
    List<RemoteSegment> segments =
        catalog.listSegments().stream()
            .filter(segment ->
                switch (segment.state()) {
                  // An uploader that crashes after the deletion would leave objects that no
                  // metadata names.
                  case COPY_STARTED ->
                      catalog.getUploadAgeMs(segment, nowMs) > maxUploadMs
                          && isObsolete.test(segment);
                  case COPY_FINISHED -> isObsolete.test(segment);
                  case DELETE_STARTED, DELETE_FINISHED -> true;
                })
            .limit(MAX_SEGMENT_COUNT)
            .toList();
    if (segments.isEmpty()) {
      return completedFuture(false);
    }
    List<RemoteSegment> unmarked =
        segments.stream()
            .filter(segment -> segment.state() != RemoteSegment.State.DELETE_STARTED)
            .toList();
    CompletableFuture<SegmentCatalog> marked =
        unmarked.isEmpty()
            ? completedFuture(catalog)
            : writeState(id, unmarked, RemoteSegment.State.DELETE_STARTED);
    var deleted = new ArrayList<RemoteSegment>();
    return marked
        .thenCompose(_ ->
            AsyncLoop.forEach(
                    segments,
                    segment ->
                        environment
                            .store()
                            .deleteSegment(segment)
                            .thenRun(() -> deleted.add(segment)),
                    environment.scheduler())
                .handle((_, failure) -> Optional.ofNullable(failure)))
        .thenCompose(failure -> {
          CompletableFuture<SegmentCatalog> finished =
              deleted.isEmpty()
                  ? completedFuture(catalog)
                  : writeState(id, deleted, RemoteSegment.State.DELETE_FINISHED);
          deleted.forEach(segment -> LOG.info("Deleted the {}", segment));
          return finished.thenCompose(
              _ -> failure.isPresent() ? failedFuture(failure.get()) : completedFuture(true));
        });
  }

  private CompletableFuture<SegmentCatalog> writeState(
      PartitionId id, List<RemoteSegment> segments, RemoteSegment.State state) {
    return metadata.writeStates(
        id, segments.stream().map(segment -> changeState(segment, state)).toList());
  }

  private RemoteSegment changeState(RemoteSegment segment, RemoteSegment.State state) {
    return segment.withState(
        state, broker.getId(), broker.getScheduler().getWallClockMs(), segment.customMetadata());
  }
}
