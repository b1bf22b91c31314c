package io.towline.raft.core.model;

import io.towline.raft.LogPosition;

/** A complete, durable snapshot. */
public record SnapshotFile(LogPosition id, long sizeBytes) {}
