package io.towline.bench.quorum;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.log.BatchReplay;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Replays the committed log once for all simulated Towline brokers. Thread-safe. */
final class SharedImages {
  private final Executor replayThread;
  private final LongSupplier minRequiredOffset;
  private final ConcurrentSkipListMap<Long, CompletableFuture<MetadataImage>> imagesByEndOffset =
      new ConcurrentSkipListMap<>();

  /** Confined to the replay thread. */
  private MetadataImage latest = MetadataImage.EMPTY;

  /** The images that end below {@code minRequiredOffset} are discarded. */
  SharedImages(Executor replayThread, LongSupplier minRequiredOffset) {
    this.replayThread = replayThread;
    this.minRequiredOffset = minRequiredOffset;
  }

  /** Takes each committed batch once, in offset order. */
  void addBatch(byte[] bytes) {
    RecordBatch batch = RecordBatch.wrap(ByteBuffer.wrap(bytes));
    var image = new CompletableFuture<MetadataImage>();
    imagesByEndOffset.put(batch.endOffset(), image);
    replayThread.execute(() -> {
      MetadataImageBuilder builder = latest.toBuilder();
      BatchReplay.replayLogBatch(builder, batch);
      latest = builder.build();
      image.complete(latest.getStableImage());
      imagesByEndOffset.headMap(minRequiredOffset.getAsLong()).clear();
    });
  }

  /**
   * Passes {@code consumer} the latest image up to {@code endOffset} once it is replayed, or the
   * empty image if that was discarded.
   */
  void requestImage(long endOffset, Consumer<MetadataImage> consumer) {
    var entry = imagesByEndOffset.floorEntry(endOffset);
    if (entry == null) {
      consumer.accept(MetadataImage.EMPTY);
    } else {
      var _ = entry.getValue().thenAccept(consumer);
    }
  }
}
