package io.towline.controller.operation;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.function.Predicate;

/** Lookups in the image that fail a request, or one item of it, with the protocol's error. */
public final class Lookups {
  private Lookups() {}

  /** Throws UNSUPPORTED_VERSION unless the finalized {@code metadata.version} has a capability. */
  public static void requireSupport(
      MetadataView image, Predicate<MetadataVersion> capability, String name) {
    if (!capability.test(image.metadataVersion())) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_VERSION,
          "metadata.version %s does not support %s.".formatted(image.metadataVersion(), name));
    }
  }

  /** Returns the sender's registration, or throws STALE_BROKER_EPOCH. */
  public static Broker requireBroker(MetadataView image, int brokerId, long brokerEpoch) {
    Broker broker = image.getBroker(brokerId);
    if (broker == null || broker.epoch() != brokerEpoch) {
      throw new ApiException(
          ErrorCode.STALE_BROKER_EPOCH,
          "Broker %d is not registered with epoch %d.".formatted(brokerId, brokerEpoch));
    }
    return broker;
  }

  /** Returns a topic, or throws UNKNOWN_TOPIC_OR_PARTITION. */
  public static Topic requireTopic(MetadataView image, String name) {
    Topic topic = image.getTopic(name);
    if (topic == null) {
      throw new ApiException(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION, "The topic does not exist.");
    }
    return topic;
  }

  /** Returns a partition, or throws UNKNOWN_TOPIC_OR_PARTITION. */
  public static PartitionEntry requirePartition(MetadataView image, String topicName, int index) {
    Topic topic = requireTopic(image, topicName);
    Partition partition = topic.getPartition(index);
    if (partition == null) {
      throw new ApiException(
          ErrorCode.UNKNOWN_TOPIC_OR_PARTITION,
          "Topic %s has no partition %d.".formatted(topicName, index));
    }
    return new PartitionEntry(topic, index, partition);
  }
}
