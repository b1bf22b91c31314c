package io.towline.protocol.control;

/** The value of a record in a control batch of the metadata log or a snapshot. */
public sealed interface ControlRecord
    permits LeaderChangeMessage,
        SnapshotHeaderRecord,
        SnapshotFooterRecord,
        KRaftVersionRecord,
        VotersRecord {
  /** Returns the schema version, which is the first field of every control record. */
  short version();
}
