package io.towline.storage.log;

/** The record that a search by timestamp found. */
public record TimestampedOffset(long timestamp, long offset, int leaderEpoch) {}
