package io.towline.broker.partition;

import org.jspecify.annotations.Nullable;

/** A partition's leader and its address, which spare a client a Metadata round trip. */
public record LeaderAddress(
    int leaderId, int leaderEpoch, String host, int port, @Nullable String rack) {}
