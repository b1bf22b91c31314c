package io.towline.coordinator.shard;

import io.towline.metadata.MetadataView;
import java.util.function.LongConsumer;

/** Detects when this broker's image has all metadata that was committed at the first check. */
public final class MetadataCatchUp {
  /** Calls back once, on any thread, with the high watermark of the metadata log, or with -1. */
  public interface OffsetQuery {
    void queryMetadataOffset(LongConsumer callback);
  }

  private final ShardContext context;
  private final OffsetQuery query;
  private boolean isQuerying;
  private long requiredOffset = Long.MAX_VALUE;

  public MetadataCatchUp(ShardContext context, OffsetQuery query) {
    this.context = context;
    this.query = query;
  }

  /** Starts the query if necessary. The caller repeats this call until it returns true. */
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
