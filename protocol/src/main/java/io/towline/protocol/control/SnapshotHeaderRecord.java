package io.towline.protocol.control;

import io.towline.protocol.Schema;

/** The first record of a snapshot. */
@Schema(flexibleSince = 0)
public record SnapshotHeaderRecord(short version, long lastContainedLogTimestamp)
    implements ControlRecord {}
