package io.towline.broker.tiered;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.RemoteSegment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This broker's view of {@code __remote_log_metadata}, and its writes to that topic. The view may
 * lag, which delays work or repeats an upload, but is a prefix of the committed records.
 * Thread-safe.
 */
final class MetadataTopic {
  private final LocalBroker broker;
  private final LeaderRequests requests;
  private final Scheduler scheduler;

  /** The catalogs that have been read to the end at least once. */
  private final Map<PartitionId, SegmentCatalog> loadedCatalogs = new ConcurrentHashMap<>();

  // These belong to the scheduler.
  private final Map<Integer, MetadataReader> readers = new TreeMap<>();
  private Uuid topicId = Uuid.ZERO;
  private int partitionCount;

  MetadataTopic(LocalBroker broker, LeaderRequests requests, Scheduler scheduler) {
    this.broker = broker;
    this.requests = requests;
    this.scheduler = scheduler;
  }

  static PartitionId getId(PartitionLog log) {
    return new PartitionId(log.getTopicId(), log.getPartition());
  }

  @Nullable SegmentCatalog findCatalog(PartitionId id) {
    return loadedCatalogs.get(id);
  }

  /**
   * Returns the catalog of {@code id} with all that its metadata's leader had committed at this
   * call.
   */
  CompletableFuture<SegmentCatalog> readCatalog(PartitionId id) {
    return AsyncLoop.startStep(
        () -> {
          MetadataReader reader =
              getReader(MetadataRecords.selectPartition(id, requireTopic().partitionCount()));
          SegmentCatalog catalog = reader.getOrCreateCatalog(id);
          return reader
              .readToEnd()
              .thenApply(_ -> {
                if (!catalog.equals(reader.getCatalogs().get(id))) {
                  throw new ApiException(
                      ErrorCode.KAFKA_STORAGE_ERROR, "The catalog was dropped during its read");
                }
                loadedCatalogs.put(id, catalog);
                return catalog;
              });
        },
        scheduler);
  }

  /**
   * Includes {@code id} in the next read, so that many new partitions share one. Call it on the
   * scheduler.
   */
  void addCatalog(PartitionId id) {
    getReader(MetadataRecords.selectPartition(id, requireTopic().partitionCount()))
        .getOrCreateCatalog(id);
  }

  /**
   * Commits the states of {@code segments}, all of partition {@code id}, and then reads its
   * catalog.
   */
  CompletableFuture<SegmentCatalog> writeStates(PartitionId id, List<RemoteSegment> segments) {
    return AsyncLoop.startStep(
            () -> {
              var batch = new RecordBatchBuilder();
              segments.forEach(segment ->
                  batch.append(segment.eventTimeMs(), null, MetadataRecords.encodeState(segment)));
              return requests.produceBatch(
                  getTarget(MetadataRecords.selectPartition(id, requireTopic().partitionCount())),
                  batch.build(0, -1));
            },
            scheduler)
        .thenCompose(_ -> readCatalog(id));
  }

  /**
   * Reads the metadata partitions that this broker needs, and drops the other catalogs. Call it on
   * the scheduler.
   *
   * @param isUsed whether a replica or a task needs the catalog of a partition
   * @param deletedTopicHandler receives each partition whose topic the image lacks, and whose
   *     objects this broker is to delete
   */
  void refreshCatalogs(Predicate<PartitionId> isUsed, Consumer<PartitionId> deletedTopicHandler) {
    Topic topic = requireTopic();
    MetadataImage image = broker.getImage();
    for (int index = 0; index < topic.partitionCount(); index++) {
      int leaderId = requireNonNull(image.getPartition(topic.id(), index)).leader();
      // The leader of the metadata outlasts every replica of a deleted topic. A stock one leaves
      // the deletion to those.
      boolean isLeader = leaderId == broker.getId();
      boolean deletesTopics = isLeader || broker.isStockBroker(leaderId);
      MetadataReader reader = getReader(index);
      reader.setTrackingAll(isLeader);
      reader
          .getCatalogs()
          .entrySet()
          .removeIf(entry -> {
            entry
                .getValue()
                .getAbandonedUploads()
                .removeExpired(broker.getScheduler().getWallClockMs());
            boolean isDeleted = image.getTopic(entry.getKey().topicId()) == null;
            boolean isKept =
                isUsed.test(entry.getKey())
                    || (!entry.getValue().isEmpty() && (isLeader || isDeleted));
            if (!isKept) {
              loadedCatalogs.remove(entry.getKey());
            } else if (isDeleted && deletesTopics) {
              deletedTopicHandler.accept(entry.getKey());
            }
            return !isKept;
          });
      // A partition's own read reports a failure.
      var _ = reader.readToEnd();
    }
  }

  private MetadataReader getReader(int index) {
    return readers.computeIfAbsent(
        index, _ -> new MetadataReader(requests, scheduler, () -> getTarget(index)));
  }

  private LeaderRequests.Target getTarget(int index) {
    Partition partition = broker.getImage().getPartition(topicId, index);
    if (partition == null || !partition.hasLeader()) {
      throw new ApiException(
          ErrorCode.LEADER_NOT_AVAILABLE,
          "%s-%d has no leader".formatted(TopicNames.REMOTE_LOG_METADATA, index));
    }
    return new LeaderRequests.Target(
        TopicNames.REMOTE_LOG_METADATA, new PartitionId(topicId, index), partition.leader(), -1);
  }

  private Topic requireTopic() {
    Topic topic = broker.getImage().getTopic(TopicNames.REMOTE_LOG_METADATA);
    if (topic == null) {
      throw new ApiException(
          ErrorCode.UNKNOWN_TOPIC_OR_PARTITION,
          TopicNames.REMOTE_LOG_METADATA + " does not exist yet");
    }
    if (!topic.id().equals(topicId) || topic.partitionCount() != partitionCount) {
      topicId = topic.id();
      partitionCount = topic.partitionCount();
      readers.values().forEach(reader -> reader.getCatalogs().clear());
      readers.clear();
      loadedCatalogs.clear();
    }
    return topic;
  }
}
