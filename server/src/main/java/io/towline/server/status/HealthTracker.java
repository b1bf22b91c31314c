package io.towline.server.status;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.Uuid;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster's {@link PartitionHealth} current by inspecting only the topics that changed.
 * Thread-safe.
 */
public final class HealthTracker {
  private static final long MAX_IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  private final EffectiveConfigs configs;

  /** Only the topics that are not {@link PartitionHealth#HEALTHY}. */
  @GuardedBy("this")
  private final Map<Uuid, PartitionHealth> healthByTopicId = new HashMap<>();

  @GuardedBy("this")
  private MetadataImage previousImage = MetadataImage.EMPTY;

  @GuardedBy("this")
  private PartitionHealth total = PartitionHealth.HEALTHY;

  @GuardedBy("this")
  private long usageNanos;

  /** Takes a {@code min.insync.replicas} that the metadata lacks from {@code nodeConfig}. */
  public HealthTracker(@Nullable Config nodeConfig) {
    configs =
        new EffectiveConfigs(
            nodeConfig != null
                ? nodeConfig
                : new Config("defaults", Map.of(NodeSettings.NODE_ID.name(), "0")));
  }

  public synchronized PartitionHealth computeHealth(MetadataImage image) {
    Set<Uuid> topicIds = listOutdatedTopicIds(new MetadataChanges(previousImage, image));
    previousImage = image;
    usageNanos = System.nanoTime();
    boolean hasChanged = false;
    for (Uuid topicId : topicIds) {
      Topic topic = image.getTopic(topicId);
      PartitionHealth health =
          topic == null
              ? PartitionHealth.HEALTHY
              : PartitionHealth.inspectTopic(
                  image,
                  topic,
                  configs.getTopicValue(image, topic.name(), TopicConfigs.MIN_INSYNC_REPLICAS));
      hasChanged |=
          health.equals(PartitionHealth.HEALTHY)
              ? healthByTopicId.remove(topicId) != null
              : !health.equals(healthByTopicId.put(topicId, health));
    }
    if (hasChanged) {
      total = PartitionHealth.merge(healthByTopicId.values());
    }
    return total;
  }

  /** Drops the last image if nobody reads the health, since it would retain outdated metadata. */
  public synchronized void releaseIfIdle() {
    if (System.nanoTime() - usageNanos > MAX_IDLE_NANOS) {
      previousImage = MetadataImage.EMPTY;
      total = PartitionHealth.HEALTHY;
      healthByTopicId.clear();
    }
  }

  /** Registrations and default configs affect only partitions that lack a replica. */
  @GuardedBy("this")
  private Set<Uuid> listOutdatedTopicIds(MetadataChanges changes) {
    var topicIds = new HashSet<Uuid>();
    changes.getChangedTopics().forEach(topic -> topicIds.add(topic.id()));
    changes.getDeletedTopics().forEach(topic -> topicIds.add(topic.id()));
    boolean affectsAll = !changes.getChangedBrokerIds().isEmpty();
    for (ConfigResource resource : changes.getChangedConfigResources()) {
      Topic topic =
          resource.type() == ConfigResource.TOPIC
              ? changes.current().getTopic(resource.name())
              : null;
      if (topic != null) {
        topicIds.add(topic.id());
      }
      affectsAll |= resource.type() == ConfigResource.BROKER;
    }
    if (affectsAll) {
      topicIds.addAll(healthByTopicId.keySet());
    }
    return topicIds;
  }
}
