package io.towline.coordinator.shard;

import io.towline.metadata.MetadataView;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Detects when this broker's image has all metadata that was committed at some time. */
public final class MetadataCatchUp {
  /** Calls back once, on any thread, with the high watermark of the metadata log, or with -1. */
  public interface OffsetQuery {
    void queryMetadataOffset(LongConsumer callback);
  }

  private static final long POLL_INTERVAL_MS = 5;
  private static final long IMAGE_TIMEOUT_MS = 2_000;

  private final ShardContext context;
  private final OffsetQuery query;
  private boolean isQuerying;
  private long requiredOffset = Long.MAX_VALUE;

  public MetadataCatchUp(ShardContext context, OffsetQuery query) {
    this.context = context;
    this.query = query;
  }

  /**
   * Completes in a task of the shard, with whether the image has reached everything that is
   * committed now.
   */
  public CompletableFuture<Boolean> waitUntilCurrent() {
    var isCurrent = new CompletableFuture<Boolean>();
    query.queryMetadataOffset(offset ->
        context
            .getHost()
            .submitTask(() -> pollImage(offset, context.getNowMs() + IMAGE_TIMEOUT_MS, isCurrent)));
    return isCurrent;
  }

  private void pollImage(long offset, long deadlineMs, CompletableFuture<Boolean> isCurrent) {
    if (offset < 0 || context.getNowMs() >= deadlineMs) {
      isCurrent.complete(false);
    } else if (context.getMetadata().endOffset() >= offset) {
      isCurrent.complete(true);
    } else {
      context
          .getTimers()
          .create(() -> pollImage(offset, deadlineMs, isCurrent))
          .restart(POLL_INTERVAL_MS);
    }
  }

  /**
   * Returns whether {@code metadata} has what was committed at the first call, which starts the
   * query. The caller repeats this call until it returns true.
   */
  public boolean isReachedBy(MetadataView metadata) {
    if (!isQuerying && requiredOffset == Long.MAX_VALUE) {
      isQuerying = true;
      query.queryMetadataOffset(offset ->
          context
              .getHost()
              .submitTask(() -> {
                isQuerying = false;
                requiredOffset = offset < 0 ? Long.MAX_VALUE : offset;
              }));
    }
    return metadata.endOffset() >= requiredOffset;
  }
}
