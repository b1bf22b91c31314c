package io.towline.server.recover;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.ProducerIdsRecord;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * The records that make outdated metadata safe beside the brokers' newer logs. They raise the
 * counters that those logs contain, and withdraw the leaders and ISRs, which the controller then
 * restores by comparing logs. They also pause retention, whose settings can be outdated. See
 * journal/decisions/quorum/restored-metadata.md.
 */
final class RecoveryRecords {

  private static final int MIN_EPOCH_INCREMENT = 1_000;
  private static final long PRODUCER_IDS_PER_EPOCH = 1_000_000;
  private static final int MAX_RECORDS_PER_BATCH = 1_000;

  private final MetadataImage image;
  private final Instant now;
  private int minEpoch;
  private long minProducerId;

  RecoveryRecords(MetadataImage image, Instant now) {
    this.image = image;
    this.now = now;
    minEpoch = ClockEpochs.computeEpoch(now);
    minProducerId = Math.max(minEpoch * PRODUCER_IDS_PER_EPOCH, raiseProducerId(image));
  }

  /**
   * Makes the new counters exceed those of a compared directory. It may have seen an earlier
   * recovery, whose clock was ahead of the current one.
   */
  void raiseCountersAbove(MetadataImage other) {
    minProducerId = Math.max(minProducerId, raiseProducerId(other));
    for (Topic topic : other.getTopics()) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        Partition partition = topic.requirePartition(index);
        minEpoch = raiseEpoch(Math.max(partition.leaderEpoch(), partition.partitionEpoch()));
      }
    }
  }

  List<ByteBuffer> buildBatches() {
    return listRecords().stream()
        .gather(Gatherers.windowFixed(MAX_RECORDS_PER_BATCH))
        .map(records ->
            MetadataBatchBuilder.encode(records, image.metadataVersion(), now.toEpochMilli()))
        .toList();
  }

  private List<MetadataRecord> listRecords() {
    var records = new ArrayList<MetadataRecord>();
    if (!image.features().isBootstrapped()) {
      return records;
    }
    records.add(new ProducerIdsRecord(-1, -1, minProducerId));
    records.add(
        new ConfigRecord(ConfigResource.BROKER, "", BrokerConfigs.RETENTION_PAUSED, "true"));
    for (Topic topic : image.getTopics()) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        Partition partition = topic.requirePartition(index);
        records.add(resetPartition(partition).toRecord(topic.id(), index));
      }
    }
    return records;
  }

  /** RECOVERING without any ISR keeps the controller from an automatic unclean election. */
  private Partition resetPartition(Partition partition) {
    boolean keepsLeader = partition.replicas().length == 1;
    return new Partition(
        partition.replicas(),
        partition.directories(),
        keepsLeader ? partition.isr() : BrokerIds.NONE,
        partition.removingReplicas(),
        partition.addingReplicas(),
        keepsLeader ? partition.elr() : BrokerIds.NONE,
        keepsLeader ? partition.lastKnownElr() : BrokerIds.NONE,
        keepsLeader ? partition.leader() : Partition.NO_LEADER,
        keepsLeader ? partition.leaderRecoveryState() : Partition.RECOVERING,
        raiseEpoch(partition.leaderEpoch()),
        raiseEpoch(partition.partitionEpoch()));
  }

  private static long raiseProducerId(MetadataImage source) {
    return source.nextProducerId() + MIN_EPOCH_INCREMENT * PRODUCER_IDS_PER_EPOCH;
  }

  private int raiseEpoch(int epoch) {
    return Math.max(Math.addExact(epoch, MIN_EPOCH_INCREMENT), minEpoch);
  }
}
