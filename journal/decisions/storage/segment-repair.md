# Repairing a damaged segment without a restart

## Problem

In 0.1.0 one flipped bit took a whole data directory offline, which on most brokers ends the process.
The next start cut the log at the damage and fetched everything after it. Damage that only compaction
found was never repaired.

## Options

| Option | Verdict |
|---|---|
| Truncate at the damage and fetch again | Not built. The replica must first give up leadership and leave the ISR, which a leader cannot ask the controller for. It also drops valid, committed records |
| Overwrite the damaged bytes | Not built. Replicas compact at different times, so their bytes differ |
| Rewrite the segment with a peer's batches | Chosen. It reuses compaction's rename, and changes no role or log end |

A batch from a peer is accepted if its checksum is valid and its epoch is the one that this log has at
that offset. So any replica can supply it, in sync or not. The protocol's replica id -2 already means
"read from any replica".

An uncommitted batch may have no second copy. The leader then still gives up the directory, because its
followers could otherwise never pass that offset.

## Two reads that hid damage

Both concern the last offset in a header, which a read used before it had checked the checksum.

- Lowered, it made a read from the middle of that batch skip to the next batch, as over a gap left by
  compaction. The consumer lost the rest of the batch without an error.
- Raised past the high watermark, it made every read return nothing.

`SegmentRepairTest` has both cases.

## Not done

Nothing scans records that nobody reads. Damage that start-up meets while it rebuilds the producers'
state still needs one more start.
