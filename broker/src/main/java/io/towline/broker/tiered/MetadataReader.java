package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.TopicNames;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one partition of the metadata topic into catalogs, on demand. A new catalog makes it read
 * the partition again from its start. Confined to one scheduler.
 */
final class MetadataReader {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataReader.class);
  private static final long NOT_TRACKING = Long.MAX_VALUE;

  private final LeaderRequests requests;
  private final Scheduler scheduler;
  private final Supplier<LeaderRequests.Target> targets;
  private final Map<PartitionId, SegmentCatalog> catalogs = new LinkedHashMap<>();

  /** The offset below which every partition with a segment has a catalog, if that is required. */
  private long trackedOffset = NOT_TRACKING;

  /** Awaits the next fetch. */
  private @Nullable CompletableFuture<Void> nextRead;

  private boolean isReading;

  /** {@code targets} throws {@link ApiException} while the partition has no leader. */
  MetadataReader(
      LeaderRequests requests, Scheduler scheduler, Supplier<LeaderRequests.Target> targets) {
    this.requests = requests;
    this.scheduler = scheduler;
    this.targets = targets;
  }

  SegmentCatalog getOrCreateCatalog(PartitionId id) {
    return catalogs.computeIfAbsent(id, _ -> new SegmentCatalog(0));
  }

  Map<PartitionId, SegmentCatalog> getCatalogs() {
    return catalogs;
  }

  /** Sets whether every partition with a segment gets a catalog. */
  void setTrackingAll(boolean tracksAll) {
    if (tracksAll != (trackedOffset != NOT_TRACKING)) {
      trackedOffset = tracksAll ? 0 : NOT_TRACKING;
    }
  }

  /** Completes once the present catalogs have what the leader had committed at this call. */
  CompletableFuture<Void> readToEnd() {
    if (nextRead == null) {
      nextRead = new CompletableFuture<>();
    }
    CompletableFuture<Void> result = nextRead;
    startRead();
    return result;
  }

  private void startRead() {
    CompletableFuture<Void> result = nextRead;
    if (isReading || result == null) {
      return;
    }
    nextRead = null;
    isReading = true;
    Futures.handleResult(
        AsyncLoop.repeatWhile(this::fetchOnce, scheduler),
        (_, failure) ->
            scheduler.execute(() -> {
              isReading = false;
              if (failure == null) {
                result.complete(null);
              } else {
                result.completeExceptionally(failure);
              }
              startRead();
            }));
  }

  /** Returns whether more records are committed. */
  private CompletableFuture<Boolean> fetchOnce() {
    long offset =
        catalogs.values().stream()
            .mapToLong(catalog -> catalog.metadataOffset)
            .reduce(trackedOffset, Math::min);
    if (offset == NOT_TRACKING) {
      return completedFuture(false);
    }
    LeaderRequests.Target target = targets.get();
    return requests
        .fetchRecords(target, offset)
        .thenComposeAsync(
            response -> {
              if (response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()) {
                return requests
                    .listOffset(target, ListOffsetsRequest.EARLIEST)
                    .thenApplyAsync(
                        startOffset -> {
                          if (startOffset <= offset) {
                            // The partition has lost records, and its later ones have offsets that
                            // were read already.
                            catalogs.replaceAll((_, catalog) ->
                                catalog.metadataOffset >= offset ? new SegmentCatalog(0) : catalog);
                            trackedOffset = trackedOffset == NOT_TRACKING ? NOT_TRACKING : 0;
                            LeaderRequests.requireSuccess(target, response.errorCode());
                          }
                          advanceOffsets(offset, startOffset);
                          return true;
                        },
                        scheduler);
              }
              LeaderRequests.requireSuccess(target, response.errorCode());
              long endOffset = offset;
              for (RecordBatch batch : Fetches.readBatches(response)) {
                for (RecordCursor cursor = batch.openCursor();
                    !batch.isControl() && cursor.next(); ) {
                  applyRecord(cursor, offset);
                }
                endOffset = batch.endOffset();
              }
              advanceOffsets(offset, endOffset);
              return completedFuture(endOffset < response.highWatermark());
            },
            scheduler);
  }

  private void applyRecord(RecordCursor record, long fetchOffset) {
    MetadataRecords.Event event;
    try {
      event = MetadataRecords.decodeEvent(record.requireValue());
    } catch (MalformedInputException e) {
      LOG.error(
          "Ignoring the record at offset {} of {}: {}",
          record.offset(),
          TopicNames.REMOTE_LOG_METADATA,
          e.getMessage());
      return;
    }
    if (event == null) {
      return;
    }
    var id = new PartitionId(event.id().topicId(), event.id().partition());
    if (trackedOffset >= fetchOffset && trackedOffset <= record.offset()) {
      catalogs.putIfAbsent(id, new SegmentCatalog(trackedOffset));
    }
    SegmentCatalog catalog = catalogs.get(id);
    // A catalog that was created during this fetch lacks earlier records.
    if (catalog != null
        && catalog.metadataOffset >= fetchOffset
        && catalog.metadataOffset <= record.offset()) {
      catalog.applyEvent(event, scheduler.getNowMs());
    }
  }

  private void advanceOffsets(long fetchOffset, long endOffset) {
    for (SegmentCatalog catalog : catalogs.values()) {
      if (catalog.metadataOffset >= fetchOffset) {
        catalog.metadataOffset = Math.max(catalog.metadataOffset, endOffset);
      }
    }
    if (trackedOffset >= fetchOffset) {
      trackedOffset = Math.max(trackedOffset, endOffset);
    }
  }
}
