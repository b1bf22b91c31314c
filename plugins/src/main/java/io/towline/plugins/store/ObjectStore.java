package io.towline.plugins.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteResourceNotFoundException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;

/**
 * A {@link RemoteStorageManager} that keeps a segment and each of its indexes as one object, named
 * {@code TOPIC/TOPIC_ID-PARTITION/BASE_OFFSET-SEGMENT_ID.EXTENSION}. This package's stores use no
 * class of another module of Towline, so that a stock broker can load them after a rollback.
 */
abstract class ObjectStore implements RemoteStorageManager {
  private static final String LOG_EXTENSION = "log";

  /** Returns once the object is durable. */
  abstract void putFile(String name, Path file) throws IOException;

  /** The same for {@code content}. */
  abstract void putBytes(String name, byte[] content) throws IOException;

  /**
   * Opens the bytes of an object from {@code startPosition} to {@code lastPosition}, inclusive, or
   * all of it if that is -1.
   *
   * @throws NoSuchFileException if the object does not exist
   */
  abstract InputStream openObject(String name, int startPosition, int lastPosition)
      throws IOException;

  /** Deletes those of the objects that exist. */
  abstract void deleteObjects(List<String> names) throws IOException;

  @Override
  public final Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
      RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
    var epochs = new byte[data.leaderEpochIndex().remaining()];
    data.leaderEpochIndex().duplicate().get(epochs);
    try {
      var indexes = new EnumMap<IndexType, byte[]>(IndexType.class);
      indexes.put(IndexType.OFFSET, Files.readAllBytes(data.offsetIndex()));
      indexes.put(IndexType.TIMESTAMP, Files.readAllBytes(data.timeIndex()));
      indexes.put(IndexType.PRODUCER_SNAPSHOT, Files.readAllBytes(data.producerSnapshotIndex()));
      indexes.put(IndexType.LEADER_EPOCH, epochs);
      if (data.transactionIndex().isPresent()) {
        indexes.put(IndexType.TRANSACTION, Files.readAllBytes(data.transactionIndex().get()));
      }
      putFile(formatName(segment, LOG_EXTENSION), data.logSegment());
      for (Map.Entry<IndexType, byte[]> index : indexes.entrySet()) {
        putBytes(formatName(segment, getExtension(index.getKey())), index.getValue());
      }
      return Optional.of(IndexChecksums.encodeChecksums(indexes));
    } catch (IOException e) {
      throw describeFailure("write", formatName(segment, "*"), e);
    }
  }

  @Override
  public final InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int startPosition)
      throws RemoteStorageException {
    return fetchLogSegment(segment, startPosition, Integer.MAX_VALUE);
  }

  @Override
  public final InputStream fetchLogSegment(
      RemoteLogSegmentMetadata segment, int startPosition, int endPosition)
      throws RemoteStorageException {
    int lastPosition = Math.min(endPosition, segment.segmentSizeInBytes() - 1);
    return lastPosition < startPosition
        ? InputStream.nullInputStream()
        : fetchObject(formatName(segment, LOG_EXTENSION), startPosition, lastPosition);
  }

  @Override
  public final InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type)
      throws RemoteStorageException {
    String name = formatName(segment, getExtension(type));
    OptionalInt checksum = IndexChecksums.findChecksum(segment, type);
    if (checksum.isEmpty()) {
      return fetchObject(name, 0, -1);
    }
    // Stock takes RemoteResourceNotFoundException for a segment without aborted transactions.
    try (InputStream stream = openObject(name, 0, -1)) {
      byte[] content = stream.readAllBytes();
      if (IndexChecksums.computeChecksum(content) != checksum.getAsInt()) {
        throw new IOException("the object does not match its checksum");
      }
      return new ByteArrayInputStream(content);
    } catch (IOException e) {
      throw describeFailure("read", name, e);
    }
  }

  @Override
  public final void deleteLogSegmentData(RemoteLogSegmentMetadata segment)
      throws RemoteStorageException {
    try {
      deleteObjects(
          Stream.concat(
                  Stream.of(LOG_EXTENSION),
                  Stream.of(IndexType.values()).map(ObjectStore::getExtension))
              .map(extension -> formatName(segment, extension))
              .toList());
    } catch (IOException e) {
      throw describeFailure("delete", formatName(segment, "*"), e);
    }
  }

  static Optional<String> findProperty(Map<String, ?> properties, String key) {
    return Optional.ofNullable(properties.get(key))
        .map(value -> value.toString().strip())
        .filter(text -> !text.isEmpty());
  }

  static String requireProperty(Map<String, ?> properties, String key) {
    return findProperty(properties, key)
        .orElseThrow(() -> new IllegalArgumentException("rsm.config.%s is not set".formatted(key)));
  }

  private InputStream fetchObject(String name, int startPosition, int lastPosition)
      throws RemoteStorageException {
    try {
      return openObject(name, startPosition, lastPosition);
    } catch (NoSuchFileException e) {
      throw new RemoteResourceNotFoundException("The object %s does not exist".formatted(name), e);
    } catch (IOException e) {
      throw describeFailure("read", name, e);
    }
  }

  private static RemoteStorageException describeFailure(
      String action, String name, IOException cause) {
    return new RemoteStorageException("Cannot %s %s: %s".formatted(action, name, cause), cause);
  }

  private static String formatName(RemoteLogSegmentMetadata segment, String extension) {
    TopicIdPartition partition = segment.topicIdPartition();
    return String.format(
        Locale.ROOT,
        "%s/%s-%d/%020d-%s.%s",
        partition.topic(),
        partition.topicId(),
        partition.partition(),
        segment.startOffset(),
        segment.remoteLogSegmentId().id(),
        extension);
  }

  private static String getExtension(IndexType type) {
    return switch (type) {
      case OFFSET -> "index";
      case TIMESTAMP -> "timeindex";
      case PRODUCER_SNAPSHOT -> "snapshot";
      case TRANSACTION -> "txnindex";
      case LEADER_EPOCH -> "leader-epochs";
    };
  }
}
