# Replicas that miss a tombstone

## Problem

Each replica compacts by itself. One that was offline until a tombstone expired kept the value and served it as leader (W12).
So did one restored from a backup, one whose first copy was slow, and one whose segment was repaired from a replica that had
compacted more or less. `TombstoneReplicationTest` and `SegmentRepairTest` failed on each.

## Options

These were argued; only the last was built.

| Option | Verdict |
|---|---|
| Remove a tombstone only when every replica has it | Misses a restored backup, and a new replica that copies the value from one leader and the gap from the next. Followers would have to poll each other |
| Copy again after `delete.retention.ms` offline | Depends on clocks, and misses a retention that was lowered for a while. A copy that takes longer never ends |
| Leave a marker where a tombstone was removed | A batch that keeps other records has no field for it, and leaders of 51e5617 write none |
| Copy again when the leader has removed any record after the follower's end | Chosen. No clock, no stored state, no new field |

A copy from an empty log meets gaps all the time. It is exempt within its leader epoch, because that leader keeps the tombstones
after the copy's end. In-sync and eligible replicas hold everything below the high watermark, so they never meet a gap.

## Cost

- The rule also fires when only values were removed. A leader therefore delays compacting what a follower lacks for up to an hour,
  and an ordinary restart copies nothing twice. Safety does not depend on that delay.
- A leader change during the copy of a compacted partition restarts it.
- A follower that stops during a copy keeps its leader's later tombstones until the leader epoch ends.
- A leader of 51e5617 keeps no tombstones for a copy, so during a rolling upgrade a copy must take less than `delete.retention.ms`.

## Repairs

A [repair](../storage/segment-repair.md#compacted-logs) removes the values whose tombstones it may have lost. If it takes a peer's gaps, the leader restarts running copies.

## Empty batches

Compaction keeps headers without records for retries, epochs and segment ends, and kafka-go panics on two in a row (C4). Merging
them on disk fails for different producers or epochs, loses the offsets of retries, and leaves existing segments as they are. They
are dropped from consumers' responses instead, except at the end, where one advances the position. Followers get all of them.

A run of kafka-go 0.4.51 showed that this was not enough: after a response with only an empty batch, it continues at offset 1, so it never
passed a segment that held only headers. Such a read now continues at the next batch with records.

At the end of the log no such batch follows, and the Java consumer needs the header to reach the end offset. With `max.compaction.lag.ms`,
an idle log's last tombstone expired, and kafka-go then received 1,495 records from a topic of three. Stock's tombstone is still in its
active segment. So compaction now keeps a tombstone while it is the last record. A log can still end with an empty batch if its last record
had no key, or if release 0.1.0 compacted it, until the next append ([U-12](../../bugs/other/U-012-kafka-go-rewinds.md)).
