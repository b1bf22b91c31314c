package io.towline.metadata;

import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.Arrays;

/** Short forms of the records that tests replay. */
public final class TestRecords {
  public static final Uuid TOPIC_ID = new Uuid(7, 7);
  public static final long BROKER_EPOCH = 5;

  private TestRecords() {}

  public static MetadataImage replay(MetadataImage base, MetadataRecord... records) {
    MetadataImageBuilder builder = base.toBuilder();
    Arrays.stream(records).forEach(builder::replay);
    return builder.build();
  }

  /** Returns an image with broker 1 and topic {@code orders}, whose one partition is on 1, 2, 3. */
  public static MetadataImage createImage(MetadataVersion version) {
    return replay(
        MetadataImage.EMPTY,
        new FeatureLevelRecord(Feature.METADATA.featureName(), version.level()),
        beginRegistration(1).build(),
        new TopicRecord("orders", TOPIC_ID),
        beginPartition(TOPIC_ID, 0, 1, 2, 3).build());
  }

  public static RegisterBrokerRecordBuilder beginRegistration(int brokerId) {
    return new RegisterBrokerRecordBuilder().setBrokerId(brokerId).setBrokerEpoch(BROKER_EPOCH);
  }

  public static PartitionRecordBuilder beginPartition(Uuid topicId, int index, int... replicas) {
    return new PartitionRecordBuilder()
        .setTopicId(topicId)
        .setPartitionId(index)
        .setReplicas(replicas)
        .setIsr(replicas)
        .setLeader(replicas[0])
        .setLeaderEpoch(0)
        .setPartitionEpoch(0);
  }

  public static PartitionChangeRecordBuilder beginChange() {
    return new PartitionChangeRecordBuilder().setTopicId(TOPIC_ID).setPartitionId(0);
  }
}
