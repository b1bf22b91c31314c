package io.towline.broker.manager;

/**
 * A snapshot of the data plane for metrics. The last three components count since start-up.
 *
 * @param underReplicatedCount leaders with a replica outside the ISR
 * @param underMinIsrCount leaders that refuse {@code acks=all}
 */
public record ReplicaStatus(
    int replicaCount,
    int leaderCount,
    int underReplicatedCount,
    int underMinIsrCount,
    int offlineDirectoryCount,
    int fetchSessionCount,
    long logBytes,
    long producedRecordCount,
    long producedByteCount,
    long produceErrorCount) {}
