package io.towline.protocol.message.share;

import io.towline.protocol.Uuid;
import java.util.List;

/** Partitions of a share session, each with any acknowledgements. */
public record AcknowledgedTopic(Uuid topicId, List<Partition> partitions) {
  public record Partition(int partitionIndex, List<AcknowledgementBatch> acknowledgementBatches) {}
}
