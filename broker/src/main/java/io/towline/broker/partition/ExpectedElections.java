package io.towline.broker.partition;

import io.towline.metadata.MetadataImage;
import io.towline.protocol.extension.FullDirectories;
import io.towline.storage.store.LogStore;
import java.util.Set;

/**
 * The log directories whose leaderships a controller may move without a handover until {@code
 * endMs}.
 *
 * @param stores the stores of {@code directories}, for a replica whose move the metadata lacks
 */
public record ExpectedElections(FullDirectories directories, Set<LogStore> stores, long endMs) {
  boolean includesReplica(MetadataImage image, int brokerId, PartitionId id, LogStore store) {
    var partition = image.getPartition(id.topicId(), id.index());
    var registration = image.getBroker(brokerId);
    return stores.contains(store)
        || partition == null
        || registration == null
        || !partition.hasReplica(brokerId)
        || directories.includesDirectory(partition.getDirectory(brokerId), registration.logDirs());
  }
}
