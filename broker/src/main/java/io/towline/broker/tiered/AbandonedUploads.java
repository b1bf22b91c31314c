package io.towline.broker.tiered;

import io.towline.protocol.Uuid;
import io.towline.storage.remote.RemoteSegment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The uploads of one partition that were deleted unfinished. A store may complete a write at any
 * time after its timeout, so their deletion is repeated whenever their age has doubled.
 * Thread-safe.
 */
final class AbandonedUploads {
  /** Bounds the memory, and the deletions that a restart repeats. */
  private static final long RETENTION_MS = Duration.ofDays(7).toMillis();

  /** The times are those of this broker's monotonic clock. */
  private record Upload(RemoteSegment segment, long addedMs, long deletedMs) {}

  private final Map<Uuid, Upload> uploads = new LinkedHashMap<>();

  synchronized void addUpload(RemoteSegment segment, long nowMs) {
    uploads.put(segment.id().segmentId(), new Upload(segment, nowMs, nowMs));
  }

  synchronized boolean isEmpty() {
    return uploads.isEmpty();
  }

  synchronized void removeExpired(long wallClockMs) {
    uploads.values().removeIf(upload -> wallClockMs - upload.segment.eventTimeMs() > RETENTION_MS);
  }

  /** Returns the uploads to delete again, none of them sooner than after {@code minDelayMs}. */
  synchronized List<RemoteSegment> listDue(long nowMs, long minDelayMs) {
    return uploads.values().stream()
        .filter(upload ->
            nowMs - upload.deletedMs >= Math.max(minDelayMs, upload.deletedMs - upload.addedMs))
        .map(Upload::segment)
        .toList();
  }

  synchronized void recordDeletion(RemoteSegment segment, long nowMs) {
    uploads.computeIfPresent(
        segment.id().segmentId(), (_, upload) -> new Upload(segment, upload.addedMs, nowMs));
  }
}
