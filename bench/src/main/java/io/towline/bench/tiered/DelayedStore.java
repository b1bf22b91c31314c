package io.towline.bench.tiered;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;

/**
 * The directory store, with the latency of an object store before each call. Both kinds of broker
 * load it.
 */
public final class DelayedStore implements RemoteStorageManager {
  private static final Duration LATENCY = Duration.ofMillis(30);

  private final RemoteStorageManager store;

  public DelayedStore() throws ReflectiveOperationException {
    store =
        Class.forName("io.towline.plugins.store.DirectoryStore")
            .asSubclass(RemoteStorageManager.class)
            .getConstructor()
            .newInstance();
  }

  @Override
  public void configure(Map<String, ?> properties) {
    store.configure(properties);
  }

  @Override
  public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
      RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
    return awaitStore().copyLogSegmentData(segment, data);
  }

  @Override
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int startPosition)
      throws RemoteStorageException {
    return awaitStore().fetchLogSegment(segment, startPosition);
  }

  @Override
  public InputStream fetchLogSegment(
      RemoteLogSegmentMetadata segment, int startPosition, int endPosition)
      throws RemoteStorageException {
    return awaitStore().fetchLogSegment(segment, startPosition, endPosition);
  }

  @Override
  public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type)
      throws RemoteStorageException {
    return awaitStore().fetchIndex(segment, type);
  }

  @Override
  public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) throws RemoteStorageException {
    awaitStore().deleteLogSegmentData(segment);
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private RemoteStorageManager awaitStore() throws RemoteStorageException {
    try {
      Thread.sleep(LATENCY);
      return store;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RemoteStorageException(e);
    }
  }
}
