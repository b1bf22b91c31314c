# Checksums for base offsets that follow a gap

## Problem

A batch's CRC does not cover its base offset. Without gaps, a damaged one overlaps a neighbor. Beside a gap of compaction, one flipped bit moved
the batch unnoticed, and a consumer could skip or repeat it. All 14 cases of `DamagedBaseOffsetTest` failed.

## Options

| Option | Verdict |
|---|---|
| An empty batch that spans each gap | A follower whose log ends inside that batch cannot append it |
| A one-offset empty batch on each side of a kept batch | Up to 122 bytes for each batch, more than a typical offset commit |
| A checksum in the unused attribute bits | The protocol reserves them, and they would reach clients and stock replicas |
| An index entry for each batch after a gap | Sound, but 20 bytes of heap each: up to 200 MB for 1 GiB of 100-byte offset commits |
| One checksum for each 256 KiB that has gaps | Chosen. About 180 KB of heap for that GiB, and none for a log without gaps |

A read that reaches a range first walks its headers, so it reads up to 256 KiB more at each end, and the range twice. We did not measure that.
Damage makes the whole range unreadable until the [repair](segment-repair.md).

## Cases that a check at each gap would miss

- A batch that moves down to its predecessor has no gap before it. So every batch in a range is checked, and a gap outside the ranges is damage.
- A seek skips such a batch. So a range also holds the end offset of the batch before it.
- Segments under 128 KiB had no index file. With a gap they now have one. Start-up still scans them, against its ranges.
- A read that failed the store deleted the index, so the next start would have accepted the damage. It now marks the index instead.

## When a range has no checksum

An index of 0.1.0 or from stock, and a range that a truncation has cut, accept any gap until the compaction thread's next round scans them.
Earlier damage is then taken as valid. Checksums reach the index file at a checkpoint, so damage after a crash that precedes it is not
detected either. Both need a second event besides the damage.
