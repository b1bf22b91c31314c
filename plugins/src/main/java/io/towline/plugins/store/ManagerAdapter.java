package io.towline.plugins.store;

import static java.util.Objects.requireNonNull;

import io.towline.config.plugin.PluginExecutor;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteResourceNotFoundException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls a {@link RemoteStorageManager} on threads of its own, so that no upload delays a read. */
record ManagerAdapter(
    RemoteStorageManager manager,
    ClassLoader loader,
    PluginExecutor readers,
    PluginExecutor writers)
    implements RemoteStore {
  private static final Logger LOG = LoggerFactory.getLogger(ManagerAdapter.class);
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  @Override
  public CompletableFuture<Optional<ByteBuffer>> copySegment(RemoteSegment segment, Upload upload) {
    return submitCall(
        writers,
        () -> {
          var data =
              new LogSegmentData(
                  upload.logFile(),
                  writeIndex(upload, IndexType.OFFSET, segment.baseOffset(), "index"),
                  writeIndex(upload, IndexType.TIMESTAMP, segment.baseOffset(), "timeindex"),
                  segment.hasAborts()
                      ? Optional.of(
                          writeIndex(
                              upload, IndexType.TRANSACTION, segment.baseOffset(), "txnindex"))
                      : Optional.empty(),
                  writeIndex(upload, IndexType.PRODUCER_SNAPSHOT, segment.endOffset(), "snapshot"),
                  ByteBuffer.wrap(requireNonNull(upload.indexes().get(IndexType.LEADER_EPOCH))));
          return manager
              .copyLogSegmentData(convertSegment(segment), data)
              .map(custom -> ByteBuffer.wrap(custom.value().clone()));
        });
  }

  @Override
  public CompletableFuture<byte[]> fetchRange(
      RemoteSegment segment, int position, int sizeBytes, Supplier<byte[]> allocator) {
    return submitCall(
        readers,
        () -> {
          try (InputStream stream =
              manager.fetchLogSegment(
                  convertSegment(segment), position, position + sizeBytes - 1)) {
            byte[] bytes = allocator.get();
            int count = stream.readNBytes(bytes, 0, sizeBytes);
            if (count < sizeBytes) {
              throw new IOException(
                  "The %s ends at position=%d, expected %d"
                      .formatted(segment, position + count, segment.sizeBytes()));
            }
            return bytes;
          }
        });
  }

  @Override
  public CompletableFuture<Optional<byte[]>> fetchIndex(RemoteSegment segment, IndexType type) {
    return submitCall(
        readers,
        () -> {
          try (InputStream stream =
              manager.fetchIndex(convertSegment(segment), convertType(type))) {
            return Optional.of(stream.readAllBytes());
          } catch (RemoteResourceNotFoundException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public boolean matchesChecksum(RemoteSegment segment, IndexType type, byte[] index) {
    return IndexChecksums.findChecksum(convertSegment(segment), convertType(type))
        .equals(OptionalInt.of(IndexChecksums.computeChecksum(index)));
  }

  @Override
  public CompletableFuture<Void> deleteSegment(RemoteSegment segment) {
    return submitCall(
            writers,
            () -> {
              try {
                manager.deleteLogSegmentData(convertSegment(segment));
              } catch (RemoteResourceNotFoundException _) {
                // An earlier attempt has deleted it, or its upload wrote nothing.
              }
              return segment;
            })
        .thenAccept(_ -> {});
  }

  @Override
  public void close() {
    writers.close();
    try (readers) {
      submitCall(
              readers,
              () -> {
                manager.close();
                return true;
              })
          .orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      LOG.warn("Cannot close the remote store: {}", PluginExecutor.describeFailure(e));
    }
  }

  private <T> CompletableFuture<T> submitCall(PluginExecutor executor, Callable<T> call) {
    return executor.submit(() -> {
      Thread.currentThread().setContextClassLoader(loader);
      return call.call();
    });
  }

  private static Path writeIndex(Upload upload, IndexType type, long offset, String extension)
      throws IOException {
    return Files.write(
        upload.directory().resolve("%020d.%s".formatted(offset, extension)),
        requireNonNull(upload.indexes().get(type)));
  }

  private static RemoteStorageManager.IndexType convertType(IndexType type) {
    return RemoteStorageManager.IndexType.valueOf(type.name());
  }

  private static RemoteLogSegmentMetadata convertSegment(RemoteSegment segment) {
    RemoteSegment.Id id = segment.id();
    var partition =
        new TopicIdPartition(
            new Uuid(id.topicId().high(), id.topicId().low()), id.partition(), id.topic());
    var epochs = new TreeMap<Integer, Long>();
    segment.epochs().entries().forEach(entry -> epochs.put(entry.epoch(), entry.startOffset()));
    Optional<RemoteLogSegmentMetadata.CustomMetadata> custom =
        Optional.ofNullable(segment.customMetadata())
            .map(buffer -> {
              var bytes = new byte[buffer.remaining()];
              buffer.duplicate().get(bytes);
              return new RemoteLogSegmentMetadata.CustomMetadata(bytes);
            });
    return new RemoteLogSegmentMetadata(
        new RemoteLogSegmentId(partition, new Uuid(id.segmentId().high(), id.segmentId().low())),
        segment.baseOffset(),
        segment.endOffset() - 1,
        segment.maxTimestamp(),
        segment.brokerId(),
        segment.eventTimeMs(),
        segment.sizeBytes(),
        custom,
        RemoteLogSegmentState.forId(segment.state().getCode()),
        epochs,
        !segment.hasAborts());
  }
}
