package io.towline.metadata.log;

import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Features;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.QuotaEntity;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.ProducerIdsRecord;
import io.towline.protocol.metadata.TopicRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The records that recreate an image, in the order of a snapshot. */
public final class ImageRecords {
  private ImageRecords() {}

  public static List<MetadataRecord> list(MetadataImage image) {
    return streamSections(image).<MetadataRecord>flatMap(section -> section).toList();
  }

  /** Returns the records in sections, because an iterator over flatMap buffers a whole topic. */
  static Stream<Stream<? extends MetadataRecord>> streamSections(MetadataImage image) {
    Stream<Stream<? extends MetadataRecord>> head =
        Stream.of(
            streamFeatures(image.features()),
            image.cluster().brokers().streamValues().map(Broker::toRecord),
            image.cluster().controllers().streamValues());
    Stream<Stream<? extends MetadataRecord>> topics =
        StreamSupport.stream(image.getTopics().spliterator(), false).map(ImageRecords::streamTopic);
    Stream<Stream<? extends MetadataRecord>> tail =
        Stream.of(
            image.configs().byResource().entrySet().stream()
                .flatMap(entry -> streamConfigs(entry.getKey(), entry.getValue())),
            image.quotas().entrySet().stream()
                .flatMap(entry -> streamQuotas(entry.getKey(), entry.getValue())),
            Stream.of(new ProducerIdsRecord(-1, -1, image.nextProducerId()))
                .filter(record -> record.nextProducerId() > 0),
            image.acls().byId().entrySet().stream()
                .map(entry -> entry.getValue().toRecord(entry.getKey())),
            image.credentials().scram().values().stream(),
            image.credentials().tokens().values().stream());
    return Stream.concat(head, Stream.concat(topics, tail));
  }

  private static Stream<FeatureLevelRecord> streamFeatures(Features features) {
    // A reader needs metadata.version before anything else.
    return features.levels().entrySet().stream()
        .map(entry -> new FeatureLevelRecord(entry.getKey(), entry.getValue()))
        .sorted(
            Comparator.comparing(record -> !record.name().equals(Feature.METADATA.featureName())));
  }

  private static Stream<MetadataRecord> streamTopic(Topic topic) {
    return Stream.concat(
        Stream.of(new TopicRecord(topic.name(), topic.id())),
        topic
            .partitions()
            .streamKeys()
            .mapToObj(index -> topic.requirePartition(index).toRecord(topic.id(), index)));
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
