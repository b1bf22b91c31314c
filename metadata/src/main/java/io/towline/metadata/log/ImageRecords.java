package io.towline.metadata.log;

import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Features;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.QuotaEntity;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.ProducerIdsRecord;
import io.towline.protocol.metadata.TopicRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records that recreate an image, in the order of a snapshot. */
public final class ImageRecords {
  /** Each topic's record, followed by those of its partitions. */
  private static final class TopicRecords implements Iterator<MetadataRecord> {
    private final Iterator<Topic> topics;
    private @Nullable Topic topic;
    private int nextIndex;
    private int remainingCount;

    TopicRecords(Iterator<Topic> topics) {
      this.topics = topics;
    }

    @Override
    public boolean hasNext() {
      return remainingCount > 0 || topics.hasNext();
    }

    @Override
    public MetadataRecord next() {
      while (topic != null && remainingCount > 0) {
        Partition partition = topic.getPartition(nextIndex++);
        if (partition != null) {
          remainingCount--;
          return partition.toRecord(topic.id(), nextIndex - 1);
        }
      }
      topic = topics.next();
      nextIndex = 0;
      remainingCount = topic.partitionCount();
      return new TopicRecord(topic.name(), topic.id());
    }
  }

  private ImageRecords() {}

  public static List<MetadataRecord> list(MetadataImage image) {
    var records = new ArrayList<MetadataRecord>();
    listSections(image).forEach(section -> section.forEachRemaining(records::add));
    return records;
  }

  /** Returns the records in consecutive sections, which create them on demand. */
  static List<Iterator<? extends MetadataRecord>> listSections(MetadataImage image) {
    return List.of(
        streamFeatures(image.features()).iterator(),
        image.cluster().brokers().streamValues().map(Broker::toRecord).iterator(),
        image.cluster().controllers().iterator(),
        new TopicRecords(image.getTopics().iterator()),
        image.configs().byResource().entrySet().stream()
            .flatMap(entry -> streamConfigs(entry.getKey(), entry.getValue()))
            .iterator(),
        image.quotas().entrySet().stream()
            .flatMap(entry -> streamQuotas(entry.getKey(), entry.getValue()))
            .iterator(),
        Stream.of(new ProducerIdsRecord(-1, -1, image.nextProducerId()))
            .filter(record -> record.nextProducerId() > 0)
            .iterator(),
        image.acls().byId().entrySet().stream()
            .map(entry -> entry.getValue().toRecord(entry.getKey()))
            .iterator(),
        image.credentials().scram().values().iterator(),
        image.credentials().tokens().values().iterator());
  }

  private static Stream<FeatureLevelRecord> streamFeatures(Features features) {
    // A reader needs metadata.version before anything else.
    return features.levels().entrySet().stream()
        .map(entry -> new FeatureLevelRecord(entry.getKey(), entry.getValue()))
        .sorted(
            Comparator.comparing(record -> !record.name().equals(Feature.METADATA.featureName())));
  }

  private static Stream<ConfigRecord> streamConfigs(
      ConfigResource resource, Map<String, String> values) {
    return values.entrySet().stream()
        .map(entry ->
            new ConfigRecord(resource.type(), resource.name(), entry.getKey(), entry.getValue()));
  }

  private static Stream<ClientQuotaRecord> streamQuotas(
      QuotaEntity entity, Map<String, Double> values) {
    return values.entrySet().stream()
        .map(entry ->
            new ClientQuotaRecord(entity.parts(), entry.getKey(), entry.getValue(), false));
  }
}
