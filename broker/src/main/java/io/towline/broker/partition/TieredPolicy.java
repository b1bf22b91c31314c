package io.towline.broker.partition;

/**
 * A topic's settings for tiered storage. A negative limit or lag does not apply.
 *
 * @param copies whether the leader uploads segments, and the replicas delete their local copies
 * @param deletesRemoteRecords whether the topic has left tiered storage, and its remote records are
 *     to be deleted
 */
public record TieredPolicy(
    boolean isEnabled,
    boolean copies,
    boolean deletesRemoteRecords,
    long localRetentionMs,
    long localRetentionBytes,
    long copyLagMs,
    long copyLagBytes) {}
