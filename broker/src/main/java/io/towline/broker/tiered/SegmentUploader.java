package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Throttle;
import io.towline.broker.partition.TieredPolicy;
import io.towline.config.Config;
import io.towline.metadata.Partition;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.ProducerReplay;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads a leader's sealed segments below the last stable offset, in order. Each upload starts
 * exactly where the tiered records end, and extends the previous one's producer snapshot.
 * Thread-safe.
 */
final class SegmentUploader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentUploader.class);

  /**
   * An upload that is due.
   *
   * @param isNeeded whether it may be finished, given the latest catalog
   */
  private record Task(
      long offset,
      int sizeBytes,
      Function<UploadBuilder, CompletableFuture<PreparedUpload>> preparation,
      Predicate<SegmentCatalog> isNeeded) {}

  private final LocalBroker broker;
  private final TieredEnvironment environment;
  private final MetadataTopic metadata;
  private final SegmentReader reader;
  private final RemoteProducers producers;
  private final Throttle throttle;
  private final Supplier<Uuid> segmentIds;
  private final long intervalMs;
  private final int maxCustomMetadataBytes;
  private volatile long lastSuccessMs = Long.MIN_VALUE;

  @GuardedBy("this")
  private long nextProbeMs = Long.MIN_VALUE;

  SegmentUploader(
      Config config,
      LocalBroker broker,
      TieredEnvironment environment,
      MetadataTopic metadata,
      SegmentReader reader,
      RemoteProducers producers,
      Throttle throttle,
      Supplier<Uuid> segmentIds) {
    this.broker = broker;
    this.environment = environment;
    this.metadata = metadata;
    this.reader = reader;
    this.producers = producers;
    this.throttle = throttle;
    this.segmentIds = segmentIds;
    intervalMs = config.get(TieredSettings.TASK_INTERVAL_MS);
    maxCustomMetadataBytes = config.get(TieredSettings.CUSTOM_METADATA_MAX_BYTES);
  }

  /** Uploads the next segment of {@code replica}, and returns whether one was due. */
  CompletableFuture<Boolean> uploadNext(PartitionReplica replica, SegmentCatalog catalog) {
    PartitionLog log = replica.getLog();
    if (!replica.getPolicy().tiered().copies() || log.getOrigin() == LogOrigin.MISSING_SEGMENTS) {
      return completedFuture(false);
    }
    long offset = catalog.findTieredEnd(log);
    int sizeBytes = mayUpload(replica, catalog, offset) ? findDueBytes(replica, log, offset) : 0;
    if (sizeBytes == 0) {
      return replica.isLeader()
          ? replaceDivergedCopy(replica, log, catalog, offset)
          : completedFuture(false);
    }
    var task =
        new Task(
            offset,
            sizeBytes,
            builder ->
                AsyncLoop.submitCall(
                    () -> builder.prepareLocalRange(offset), environment.diskExecutor()),
            current ->
                mayUpload(replica, current, offset)
                    && current.findCopyEnd(offset, log.getEpochHistory()) == offset);
    // A follower may see the deletion of the copies before the config that has caused it.
    return (replica.isLeader() ? completedFuture(true) : broker.confirmMetadata())
        .thenCompose(isCurrent ->
            isCurrent && replica.getPolicy().tiered().copies()
                ? runTask(replica, log, catalog, task)
                : completedFuture(false));
  }

  /**
   * Stock never uploads an offset twice, even if its copy was deleted while the topic had left
   * tiered storage, and deletes the local record. So its follower uploads those.
   */
  private boolean mayUpload(PartitionReplica replica, SegmentCatalog catalog, long offset) {
    Partition partition =
        broker.getImage().getPartition(replica.getId().topicId(), replica.getId().index());
    return replica.isLeader()
        || (offset < catalog.getDeletedEndOffset()
            && partition != null
            && broker.isStockBroker(partition.leader()));
  }

  /**
   * Stock reads a copy to its end, even into records that an unclean election has discarded. A copy
   * of the other records with the same start offset hides it.
   */
  private CompletableFuture<Boolean> replaceDivergedCopy(
      PartitionReplica replica, PartitionLog log, SegmentCatalog catalog, long tieredEnd) {
    RemoteView view = RemoteView.of(catalog, log);
    return view.findDivergedCopy(tieredEnd)
        .map(span -> {
          RemoteSegment source = span.segment();
          return runTask(
              replica,
              log,
              catalog,
              new Task(
                  source.baseOffset(),
                  source.sizeBytes(),
                  builder ->
                      builder.prepareRemotePrefix(
                          span, view.history(), reader, environment.diskExecutor()),
                  current -> replica.isLeader() && current.listLatestCopies().contains(source)));
        })
        .orElseGet(() -> completedFuture(false));
  }

  private CompletableFuture<Boolean> runTask(
      PartitionReplica replica, PartitionLog log, SegmentCatalog catalog, Task task) {
    if (throttle.getDelayMs() > 0) {
      var delay = new CompletableFuture<Boolean>();
      environment.scheduler().schedule(() -> delay.complete(true), throttle.getDelayMs());
      return delay;
    }
    if (!mayAttempt(catalog, task.offset)) {
      return completedFuture(false);
    }
    throttle.recordBytes(task.sizeBytes);
    var id =
        new RemoteSegment.Id(
            log.getTopic(), log.getTopicId(), log.getPartition(), segmentIds.get());
    Path directory =
        DirectoryNames.getScratchPath(
            Disk.getParent(log.getDirectory()), id.segmentId().toString());
    return producers
        .readProducers(RemoteView.of(catalog, log), task.offset)
        .thenCompose(initial ->
            task.preparation.apply(
                new UploadBuilder(
                    broker,
                    environment.disk(),
                    replica,
                    log,
                    id,
                    directory,
                    new ProducerReplay(initial))))
        .thenCompose(prepared ->
            startUpload(replica, prepared.segment())
                .thenCompose(_ -> copySegment(replica, log, task, prepared)))
        .whenCompleteAsync((_, _) -> deleteDirectory(directory), environment.diskExecutor())
        .thenApply(_ -> true);
  }

  /**
   * Returns the size of the local segment that has {@code offset} if it is to be uploaded, or else
   * 0.
   */
  private int findDueBytes(PartitionReplica replica, PartitionLog log, long offset) {
    TieredPolicy policy = replica.getPolicy().tiered();
    long stableOffset =
        Math.min(
            log.getHighWatermark(),
            log.getStateProvider().getTransactionOutcomes().lastStableOffset());
    long nowMs = broker.getScheduler().getWallClockMs();
    synchronized (log) {
      if (offset < log.getStartOffset() || offset >= log.getEndOffset()) {
        return 0;
      }
      Segment segment = log.getSegments().find(offset);
      if (segment.equals(log.getSegments().getLast()) || segment.getEndOffset() > stableOffset) {
        return 0;
      }
      long ageMs = nowMs - segment.getMaxTimestamp();
      long laterBytes =
          log.getSegments().copySegments().stream()
              .filter(later -> later.getBaseOffset() > offset)
              .mapToLong(Segment::getSizeBytes)
              .sum();
      boolean isDue =
          policy.copyLagMs() == 0
              || policy.copyLagBytes() == 0
              || (policy.copyLagMs() > 0 && (ageMs < 0 || ageMs >= policy.copyLagMs()))
              || (policy.copyLagBytes() > 0 && laterBytes >= policy.copyLagBytes());
      return isDue ? segment.getSizeBytes() : 0;
    }
  }

  /**
   * Each attempt needs its own id, since a failed one may still write objects, and adds metadata.
   * So a partition backs off until the store has worked again, which one attempt per interval
   * probes.
   */
  private synchronized boolean mayAttempt(SegmentCatalog catalog, long offset) {
    List<RemoteSegment> attempts =
        catalog.listSegments().stream()
            .filter(segment ->
                segment.state() == RemoteSegment.State.COPY_STARTED
                    && segment.baseOffset() <= offset
                    && offset < segment.endOffset())
            .toList();
    if (attempts.isEmpty()) {
      return true;
    }
    long nowMs = broker.getScheduler().getNowMs();
    long ageMs = catalog.getUploadAgeMs(attempts.getLast(), nowMs);
    if (lastSuccessMs >= nowMs - ageMs
        || ageMs >= Math.scalb((double) intervalMs, attempts.size() - 2)) {
      return true;
    }
    if (nowMs < nextProbeMs) {
      return false;
    }
    nextProbeMs = nowMs + intervalMs;
    return true;
  }

  /** The metadata must name the objects before they are written. */
  private CompletableFuture<Void> startUpload(PartitionReplica replica, RemoteSegment segment) {
    return metadata
        .writeStates(replica.getId(), List.of(segment))
        .thenAccept(catalog -> {
          if (catalog.getState(segment) != RemoteSegment.State.COPY_STARTED) {
            throw new ApiException(
                ErrorCode.KAFKA_STORAGE_ERROR,
                "The metadata does not show the start of the " + segment);
          }
        });
  }

  private CompletableFuture<Void> copySegment(
      PartitionReplica replica, PartitionLog log, Task task, PreparedUpload prepared) {
    RemoteSegment segment = prepared.segment();
    return environment
        .store()
        .copySegment(segment, prepared.upload())
        .thenCompose(customMetadata -> {
          RemoteSegment finished =
              segment.withState(
                  RemoteSegment.State.COPY_FINISHED,
                  broker.getId(),
                  broker.getScheduler().getWallClockMs(),
                  customMetadata.orElse(null));
          int customBytes = customMetadata.map(ByteBuffer::remaining).orElse(0);
          if (customBytes > maxCustomMetadataBytes) {
            return discardCopy(
                finished,
                "its custom metadata has %d bytes, above %s=%d"
                    .formatted(
                        customBytes,
                        TieredSettings.CUSTOM_METADATA_MAX_BYTES.name(),
                        maxCustomMetadataBytes));
          }
          if (PreparedUpload.countChanges(log) != prepared.changeCount()) {
            return discardCopy(finished, "the log was truncated or rewritten during the upload");
          }
          // Of two copies that start at one offset, stock reads only the one that finished last. If
          // that were the shorter one, stock would not find the records after it.
          return metadata
              .readCatalog(replica.getId())
              .thenCompose(catalog ->
                  task.isNeeded.test(catalog)
                      ? finishUpload(replica, finished)
                      : discardCopy(
                          finished,
                          "the leader has changed, or another broker has finished a copy of its start"));
        });
  }

  private CompletableFuture<Void> finishUpload(PartitionReplica replica, RemoteSegment finished) {
    return metadata
        .writeStates(replica.getId(), List.of(finished))
        .thenCompose(catalog ->
            switch (catalog.getState(finished)) {
              case COPY_FINISHED -> {
                lastSuccessMs = broker.getScheduler().getNowMs();
                LOG.info("Uploaded the {}, {} bytes", finished, finished.sizeBytes());
                yield completedFuture(null);
              }
              case COPY_STARTED ->
                  failedFuture(
                      new IOException("The metadata does not show the end of the " + finished));
              // Its deletion may have preceded the objects.
              case DELETE_STARTED, DELETE_FINISHED ->
                  discardCopy(finished, "it was deleted during the upload");
            });
  }

  private CompletableFuture<Void> discardCopy(RemoteSegment segment, String reason) {
    return environment
        .store()
        .deleteSegment(segment)
        .thenCompose(
            _ -> failedFuture(new IOException("Discarded the %s: %s".formatted(segment, reason))));
  }

  private void deleteDirectory(Path directory) {
    try {
      if (environment.disk().exists(directory)) {
        DirectoryNames.removeDeleted(environment.disk(), directory);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete {}, which the next start deletes: {}", directory, e.toString());
    }
  }
}
