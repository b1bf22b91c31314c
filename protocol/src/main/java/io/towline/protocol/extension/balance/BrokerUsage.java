package io.towline.protocol.extension.balance;

/**
 * A broker's load.
 *
 * @param leaderByteRate the bytes per second that producers write to the partitions that it leads
 */
public record BrokerUsage(long sizeBytes, long leaderByteRate, int replicaCount, int leaderCount) {}
