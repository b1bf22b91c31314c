package io.towline.broker.replication;

/** The longest poll of a follower, and its byte limits for one partition and for one response. */
public record FetchLimits(int maxWaitMs, int maxPartitionBytes, int maxResponseBytes) {}
