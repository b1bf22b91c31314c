package io.towline.broker.manager;

import io.towline.broker.partition.TrafficCounters;
import io.towline.storage.store.StoreStatus;
import java.util.List;

/**
 * A snapshot of the data plane for metrics.
 *
 * @param underReplicatedCount leaders with a replica outside the ISR, unless a reassignment is
 *     adding it
 * @param underMinIsrCount leaders that refuse {@code acks=all}
 */
public record ReplicaStatus(
    int replicaCount,
    int leaderCount,
    int underReplicatedCount,
    int underMinIsrCount,
    int atMinIsrCount,
    int reassigningCount,
    int offlineDirectoryCount,
    int fetchSessionCount,
    long logBytes,
    long maxFollowerLag,
    TrafficCounters.Snapshot traffic,
    List<StoreStatus> stores) {}
