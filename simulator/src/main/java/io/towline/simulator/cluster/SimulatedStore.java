package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.simulator.engine.Scheduler;
import io.towline.storage.disk.Disk;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** An object store that is slow, fails, and completes writes after their timeouts. */
final class SimulatedStore {
  static final int COPY_TIMEOUT_MS = 1_500;

  private static final String LOG_NAME = "log";

  /** A byte of the first producer id in a transaction index. */
  private static final int PRODUCER_ID_INDEX = 5;

  private final Scheduler scheduler;
  private final Map<RemoteSegment.Id, Map<String, byte[]>> objects = new LinkedHashMap<>();
  private double failureProbability;
  private long maxLatencyMs = 5;
  private long writeDelayMs;
  private int readCount;
  private CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);

  SimulatedStore(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setFaults(double newFailureProbability, long newMaxLatencyMs) {
    failureProbability = newFailureProbability;
    maxLatencyMs = newMaxLatencyMs;
  }

  /** Unless {@code delayMs} is 0, each write times out, and takes effect after that time. */
  void setWriteDelayMs(long delayMs) {
    writeDelayMs = delayMs;
  }

  /** Uploads that start while {@code isPaused} wait until the next call. */
  void setPaused(boolean isPaused) {
    resumption.complete(true);
    if (isPaused) {
      resumption = new CompletableFuture<>();
    }
  }

  /** Returns the objects of each segment by name, which is "log" or that of an index type. */
  Map<RemoteSegment.Id, Map<String, byte[]>> getObjects() {
    return objects;
  }

  int getReadCount() {
    return readCount;
  }

  /** Returns the view of a process, whose crash ends its uploads between two objects. */
  RemoteStore connect(ProcessThread thread, Disk disk) {
    return new RemoteStore() {
      @Override
      public CompletableFuture<Optional<ByteBuffer>> copySegment(
          RemoteSegment segment, Upload upload) {
        CompletableFuture<Boolean> copy =
            resumption.thenCompose(
                _ -> writeObject(thread, segment, LOG_NAME, () -> disk.readAll(upload.logFile())));
        for (var index : upload.indexes().entrySet()) {
          copy =
              copy.thenCompose(
                  _ -> writeObject(thread, segment, index.getKey().name(), index::getValue));
        }
        return copy.thenApply(_ -> {
          scheduler.countEvent("segment uploaded");
          return Optional.of(ByteBuffer.allocate(Long.BYTES).putLong(0, segment.baseOffset()));
        });
      }

      @Override
      public CompletableFuture<byte[]> fetchRange(
          RemoteSegment segment, int position, int sizeBytes, Supplier<byte[]> allocator) {
        return runRequest(
            thread,
            () -> {
              byte[] bytes =
                  findObject(segment, LOG_NAME)
                      .orElseThrow(() -> new IOException("No object of the " + segment));
              if (position + sizeBytes > bytes.length
                  || requireNonNull(segment.customMetadata()).getLong(0) != segment.baseOffset()) {
                throw new IOException(
                    "The object of the %s has only %d bytes, or another name"
                        .formatted(segment, bytes.length));
              }
              readCount++;
              scheduler.countEvent("remote range read");
              byte[] range = allocator.get();
              System.arraycopy(bytes, position, range, 0, sizeBytes);
              return range;
            });
      }

      @Override
      public CompletableFuture<Optional<byte[]>> fetchIndex(RemoteSegment segment, IndexType type) {
        scheduler.countEvent("remote index read: " + type);
        return runRequest(
            thread,
            () ->
                findObject(segment, type.name())
                    .map(stored -> {
                      byte[] index = stored.clone();
                      if (type == IndexType.TRANSACTION && isDamaged(segment)) {
                        scheduler.countEvent("transaction index damaged");
                        index[PRODUCER_ID_INDEX] ^= 1;
                      }
                      return index;
                    }));
      }

      @Override
      public boolean matchesChecksum(RemoteSegment segment, IndexType type, byte[] index) {
        return type == IndexType.TRANSACTION && !isDamaged(segment);
      }

      @Override
      public CompletableFuture<Void> deleteSegment(RemoteSegment segment) {
        return runRequest(
                thread,
                () -> {
                  Map<String, byte[]> deleted = objects.remove(segment.id());
                  if (deleted != null) {
                    scheduler.countEvent(
                        segment.customMetadata() == null
                            ? "unfinished upload deleted"
                            : "remote segment deleted");
                  }
                  return true;
                })
            .thenAccept(_ -> {});
      }

      @Override
      public void close() {
        // A process holds nothing in the store.
      }
    };
  }

  /** Half of the transaction indexes have a flipped bit, and no checksum that matches. */
  private static boolean isDamaged(RemoteSegment segment) {
    return segment.id().segmentId().low() % 2 == 0;
  }

  private Optional<byte[]> findObject(RemoteSegment segment, String name) {
    return Optional.ofNullable(objects.getOrDefault(segment.id(), Map.of()).get(name));
  }

  private CompletableFuture<Boolean> writeObject(
      ProcessThread thread, RemoteSegment segment, String name, Callable<byte[]> content) {
    return runRequest(
        thread,
        () -> {
          byte[] bytes = content.call();
          Runnable write =
              () -> objects.computeIfAbsent(segment.id(), _ -> new HashMap<>()).put(name, bytes);
          if (writeDelayMs > 0 || scheduler.getRandom().nextDouble() < failureProbability / 4) {
            scheduler.countEvent("object written after its timeout");
            scheduler.scheduleMs(
                writeDelayMs + scheduler.getRandom().nextInt(COPY_TIMEOUT_MS / 2), write);
            throw new TimeoutException("The upload timed out");
          }
          write.run();
          return true;
        });
  }

  private <T> CompletableFuture<T> runRequest(ProcessThread thread, Callable<T> request) {
    var result = new CompletableFuture<T>();
    thread.schedule(
        () -> {
          try {
            if (scheduler.getRandom().nextDouble() < failureProbability) {
              scheduler.countEvent("store error");
              throw new IOException("The store is unavailable");
            }
            result.complete(request.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        },
        scheduler.drawLogUniform(1, maxLatencyMs));
    return result;
  }
}
