package io.towline.storage.remote;

import io.towline.config.Config;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Holds the segments of tiered topics for all brokers. Thread-safe; no method blocks. */
public interface RemoteStore extends AutoCloseable {
  /** Starts the store that a broker's configuration names. */
  interface Factory {
    RemoteStore createStore(Config config);
  }

  /** The objects that accompany a segment, in stock's formats. */
  enum IndexType {
    OFFSET,
    TIMESTAMP,
    PRODUCER_SNAPSHOT,
    TRANSACTION,
    LEADER_EPOCH
  }

  /**
   * What one upload stores.
   *
   * @param directory a directory of the upload's own, in which the store may create files
   * @param indexes lacks {@link IndexType#TRANSACTION} if the segment aborts no transaction
   */
  record Upload(Path logFile, Path directory, Map<IndexType, byte[]> indexes) {}

  /** Returns the custom metadata once the objects are durable. */
  CompletableFuture<Optional<ByteBuffer>> copySegment(RemoteSegment segment, Upload upload);

  /**
   * Returns an array that starts with {@code sizeBytes} of the batches from {@code position} on, or
   * fails.
   *
   * @param allocator returns an array of at least {@code sizeBytes}, on any thread
   */
  CompletableFuture<byte[]> fetchRange(
      RemoteSegment segment, int position, int sizeBytes, Supplier<byte[]> allocator);

  /** Returns nothing if the index does not exist. */
  CompletableFuture<Optional<byte[]>> fetchIndex(RemoteSegment segment, IndexType type);

  /**
   * Returns whether the metadata of {@code segment} has a checksum of {@code index} that matches.
   */
  boolean matchesChecksum(RemoteSegment segment, IndexType type, byte[] index);

  /** Deletes those of the segment's objects that exist. */
  CompletableFuture<Void> deleteSegment(RemoteSegment segment);

  @Override
  void close();
}
