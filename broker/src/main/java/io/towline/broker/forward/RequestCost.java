package io.towline.broker.forward;

import io.towline.metadata.MetadataImage;
import io.towline.protocol.Request;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;

/** How much work a request can cause on a controller. */
enum RequestCost {
  SMALL,

  /** It waits in a controller's bulk queue, and so occupies its connection for long. */
  BULK,

  /**
   * It could exhaust a controller's heap, so it is not resent after a controller has failed on it.
   */
  UNBOUNDED;

  private static final int MAX_SMALL_BYTES = 1 << 10;
  private static final int MAX_SMALL_PARTITION_COUNT = 99;
  private static final int MAX_BULK_BYTES = 256 << 10;

  /** Each filter can return every ACL. */
  private static final int MAX_FILTER_COUNT = 4;

  /** Classifies {@code request}, whose frame has {@code sizeBytes}. */
  static RequestCost classifyRequest(Request<?> request, int sizeBytes, MetadataImage image) {
    if (sizeBytes > MAX_BULK_BYTES
        || (request instanceof DeleteAclsRequest deletion
            && deletion.filters().size() > MAX_FILTER_COUNT)) {
      return UNBOUNDED;
    }
    return sizeBytes > MAX_SMALL_BYTES
            || countImpliedPartitions(request, image) > MAX_SMALL_PARTITION_COUNT
        ? BULK
        : SMALL;
  }

  /** Counts the partitions that {@code change} affects without listing them. */
  private static long countImpliedPartitions(Request<?> change, MetadataImage image) {
    return switch (change) {
      case CreateTopicsRequest request ->
          request.topics().stream().mapToLong(topic -> Math.max(1, topic.numPartitions())).sum();
      case CreatePartitionsRequest request ->
          request.topics().stream().mapToLong(topic -> Math.max(0, topic.count())).sum();
      case ElectLeadersRequest request ->
          request.topicPartitions() == null ? image.partitionCount() : 0;
      default -> 0;
    };
  }
}
