package io.towline.protocol.control;

import io.towline.protocol.Schema;

/** The last record of a snapshot. */
@Schema(flexibleSince = 0)
public record SnapshotFooterRecord(short version) implements ControlRecord {}
