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

## Compacted logs

Replicas compact independently. A log is *valid* if each value that it has is followed by its key's latest record, and each transactional
batch by its marker. Two valid logs need not give a valid one when ranges of them are joined.

| Option | Verdict |
|---|---|
| Choose a direction by `cleanOffset`: filter the copied range, or take the peer's whole prefix | Built in 0.2.0 to 0.4.0. Six cases broke it ([D-300](../../bugs/storage/D-300-repair-mixes-compactions.md), [D-301](../../bugs/storage/D-301-repair-during-copy.md)), and 10 of 40 seeds of `CompactedRepairTest` |
| Take only the bytes that were lost, and otherwise discard the log and fetch it as a follower | Not built. It needs the same change of roles as a truncation, and two replicas with different damage would wait for each other |
| The same, but replace all segments by the peer's in place | Not built. Oldest first, a crash leaves the peer's value without the tombstone that the local log has expired. Newest first, it leaves the reverse. So it needs an atomic swap of many files, a new stored format, twice the space, and a durable replacement of the aborted ranges |
| Keep only what both replicas have kept | Built, and passed 400 seeds. It assumed that the peer's log is valid, which it is not after a lost segment or an unclean election ([D-560](../../bugs/storage/D-560-repair-imports-lost-records.md)). It also needed the peer's whole log to be readable and unchanged ([D-561](../../bugs/storage/D-561-repair-never-ends.md)) |
| Never remove an intact value | Not built. If the lost batch had a tombstone that every peer has expired, the key returns, or the log stays unreadable for good |
| Restore the lost bytes, and otherwise remove only what a lost tombstone or marker can explain | Chosen. It passes the same 400 seeds |

An attempt tries the first mode on every peer, and then the others.

| Mode | Condition | Result |
|---|---|---|
| Exact | The copied batches fill the lost bytes. In a compacted topic, each also agrees with the damaged file in two of base offset, checksum and content | The lost bytes. No other segment is read |
| Filtered | The peer has every record of the damaged range | That range, without each record whose key has a later one in a batch that the local log has compacted, and without transactions whose markers it has removed |
| Compacted | The peer has gaps in the range | The same, after the removals below. Every replaced file is saved as a stray |

A gap matters only if it held the marker of an intact batch, or the last record of a key that has an intact value.

- Below the local `cleanOffset` no such value exists, so the peer's earlier batches are not read unless it lacks a transaction that was open at the gap.
- Otherwise they are compared. A value that the peer lacks is *explained* if the local log has a later committed record of its key. If all are, none is removed.
- Each unexplained key needs one missing offset for its tombstone. A peer with more has lost records, and is refused.
- With fewer, the records do not tell a deletion from a loss, so only an in-sync Towline peer counts: it marks lost segments, although an unclean election can still cost it keys ([D-560](../../bugs/storage/D-560-repair-imports-lost-records.md)).
  Once every peer that has the offset is compared, the one with the fewest supplies the range, and the values are removed.
  The served log then lacks what a new copy from that peer would lack, and the stray keeps the rest.

Removal proceeds from the oldest segment, so it is a compaction, and a crash leaves a valid log. The local aborted ranges stay sufficient.

- Only the unreadable offsets are copied, so a flipped bit beside a tombstone does not remove that tombstone. Valid markers always stay, and so do valid
  tombstones unless their transaction has lost its marker.
- The local gaps show what the log has compacted. A filler of lost records is no such gap, on either replica.
- Those gaps must be readable, so the later segments are repaired first ([D-1211](../../bugs/storage/D-1211-repair-before-later-damage.md)).
- An unreadable record cannot be compared, so earlier damaged segments come from the peer whose gaps are taken ([D-1360](../../bugs/storage/D-1360-exact-repair-after-import.md), [D-1361](../../bugs/storage/D-1361-dependent-damaged-segments.md)).
- That peer is therefore ranked by all of those segments ([D-1391](../../bugs/storage/D-1391-peer-lost-earlier-segment.md)).
- Evicted outcomes come from the markers ([D-1210](../../bugs/storage/D-1210-repair-after-evicted-aborts.md)).
- The peer keeps compacting. Each copied range is therefore read again after the reads that depend on it, and a difference ends the attempt. Its other
  batches may change: a value that it removes meanwhile has a successor in the local log or in a copied range.
- A follower that is copying the log cannot know which later records its leader has removed, so it repairs only exactly until its copy ends.

## Two reads that hid damage

Both concern the last offset in a header, which a read used before it had checked the checksum.

- Lowered, it made a read from the middle of that batch skip to the next batch, as over a gap left by
  compaction. The consumer lost the rest of the batch without an error.
- Raised past the high watermark, it made every read return nothing.

`SegmentRepairTest` has both cases.

## Not done

Nothing scans records that nobody reads. Damage that start-up meets while it rebuilds the producers'
state still needs one more start.
