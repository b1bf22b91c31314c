# A write-ahead log, or direct segment writes

## Problem

`acks=all` should mean durable. A broker has 1,200 to 7,000 replicas that each get small appends, so
a sync per partition costs about one sync per request. A shared write-ahead log needs one sync for
all, but writes each byte twice, which halves the rate of large batches.

## Options

All three are values of `towline.log.wal.bypass.bytes`:

- **Direct** (0): eight threads sync segments. The write-ahead log records only each new end.
- **Logged** (the maximum): every batch goes through the write-ahead log.
- **Both** (32 KiB): a partition goes direct while that much awaits a sync.

`bench/storage`: a closed loop with skewed partitions for 3 s plus the final checkpoint, three
alternating runs, with the 2 ms commit interval. The machine (32 cores, ext4 without a journal on a
virtual disk) had a load average of 30 to 50. One sequential writer reached 968, 1,187 and 860 MB/s.

| Partitions, value, batches in flight | Direct | Logged | Both |
|---|---|---|---|
| 1,200, 200 B, 8: thousand batches/s | 2.7, 3.6, 3.0 | 3.4, 3.5, 3.5 | 3.2, 3.6, 3.4 |
| 1,200, 200 B, 256: thousand batches/s | 17, 19, 16 | 105, 107, 91 | 95, 112, 90 |
| The same: p99, ms | 22, 21, 38 | 4.2, 4.4, 7.7 | 6.2, 3.6, 6.5 |
| 12, 16 KiB, 256: MB/s | 515, 632, 497 | 453, 395, 331 | 620, 577, 464 |
| 12, 1 MiB, 24: MB/s | 1,527, 1,382, 1,011 | 931, 636, 545 | 1,640, 1,324, 911 |

Alone, the write-ahead log gains about 6 times on small batches, and the bypass 1.7 to 2.1 on large.
"Both" is the default. The first row is bound by the commit interval and tells nothing apart.

"Direct" pays a second, shared sync that a design without any write-ahead log would not. It buys an
exact recovery point: recovery can tell lost records from a torn tail.

## Gathered writes

The 16 KiB row reached only 49 to 64% of the disk. The first guess was too few bytes in flight, but
1,024 batches gave the same: 626, 637 and 633 MB/s. The cause was one `pwrite` for each batch.
Gathering them into 1 MiB writes, with 1,024 in flight, in alternating runs:

| | MB/s | Share of the sequential writer in the same run |
|---|---|---|
| One write per batch | 600, 688, 646 | 57%, 76%, 66% |
| Gathered | 1,008, 927, 795 | 95%, 112%, 91% |

## Ordering

Replay cannot simply be "truncate to each entry's offset and append": that would cut off later
batches that bypassed the log. So each change of a partition has a number, and a segment sync is
recorded with the number that it covers. Replay folds the entries after it, stops appending at a
gap in the numbers, and still applies removals. A file loses bytes only after the entry that
explains it is durable; otherwise a truncation would look like damage.

## Mistakes

- Compaction first left the recovery point where it was. Replay then truncated inside a compacted
  gap, and a crash during that replay would have looked like lost records. It now records a segment
  sync first.
- Recovery first checked only that the segments reach the recovery point. The fuzz test changed a
  last batch outside its CRC and lost records without a report. Offset and epoch must now match.

## A torn tag

`LogStoreCrashTest` with 8,000 seeds reported damage once in about 19,000 crash sequences. Any eight bytes that looked like a later
tag counted as proof that an invalid frame had once been synced. A tag can lie across a sector boundary, and a power loss can
then join its high bytes to stale low ones. The salt is random, so the run cannot be replayed; the cause is inferred, and its
computed rate matches. Such a tag now counts only if its frame is intact, and 24,000 sequences pass.

## Large batches through a cluster

`data-large` produced 0.63 of stock's rate. The first guess was that each byte is written twice. It is
not: batches of 500 KB bypass the write-ahead log, and the device counters showed three bytes written
for each byte produced, one for each replica on the shared disk. So the ceiling is a third of the disk's
synced rate, which 24 writers of 2 MiB measured at 950 to 1,240 MiB/s. `O_DIRECT` (831, 1,074) and
`fallocate` (1,239, 1,386) were within the noise of buffered writes of 1 MiB (1,071, 1,289).

The disk was idle for 10 to 30% of the time. A wall-clock profile gave three causes:

| Cause | Change | MiB/s, one run each in a row |
|---|---|---|
| | None | 249 |
| A log waited for the next sync thread in turn, while most were idle | Wake an idle thread | 272 |
| A read from memory ended after one block of 256 KiB, so a follower got one batch of each partition for each sync | Return every block within the limit | 283 |
| Collections of up to 160 ms, mostly system time, while the heap grew into untouched pages | None; see below | |

Joining the blocks took a copy, so a response now refers to each. That gave the same rate (251 and 253).
Three times the producers (247) and a commit interval of 0 with a larger cache (221) gained little
beside 216 at the time.

Other programs shared the disk, and the noise exceeds these gains. Alternating runs, in MiB/s:

| Heap | 0.1.0 | Both changes | Stock | A third of the disk |
|---|---|---|---|---|
| Default | 262, 317, 361 | 274, 302, 355 | 201, 310, 357 | 413, 384, 356 |
| `-Xms1g -XX:+AlwaysPreTouch` | 336, 345 | 375, 367 | | 365 |

With the default heap **no gain is measurable**; the heap options changed between those two builds as
well. With a touched heap the changes gain about 9% and reach the disk's rate. Stock's earlier 507 to
650 did not recur. It does not sync, so its rate depends on the page cache and not on the disk.

## Durability and recovery as built

| Log | A record counts as stored after |
|---|---|
| Metadata | one `fdatasync` of its segment |
| Partition, small appends | one `fdatasync` of the data directory's write-ahead log, shared by all its partitions |
| Partition with `towline.log.wal.bypass.bytes` (32 KiB) or more waiting | an `fdatasync` of its segment, then one of the write-ahead log, which records only the new end |

Appends and truncations change memory at once and reach the files later, in order. Recent batches
are read from memory; older ones are read from their segment and checked against their CRC.

A *checkpoint* writes all segments, syncs them with `syncfs` and starts the write-ahead log over. It
runs after `towline.log.wal.checkpoint.bytes` (128 MiB), after 60 s, at start-up and at shutdown. A
broker therefore needs Linux 5.8 or later, whose `syncfs` reports write errors, and runs best with a
file system to itself. A partition has no files until its first record is written out.

After a failed write or sync, the log or the data directory accepts nothing more. A second sync is
never taken as proof: at the next start, whatever was not known to be durable is written again.

### Metadata log

Every batch is checked. No file changes until the node has recorded the outcome.

| Finding | Outcome |
|---|---|
| The last batch reaches into a blank sector or past the end of the file | A torn write. It is cut off silently |
| Any other invalid batch, a gap between segments, or a falling epoch | Damage. The valid prefix stays, and the node recovers from its peers before it votes |
| The log ends below the offset in the node's witness | The same |

### Data directory

The checkpoint and the write-ahead log decide which partitions exist and where each ends. Segment
bytes beyond that were never acknowledged and are dropped. Only the bytes that no index file covers
are scanned. Whatever else recovery cannot use is kept in a [stray directory](../../../docs/design/storage.md#stray-directories).

The broker claims its previous broker epoch, and so stays eligible to lead, only if nothing durable
can be missing. Each finding below is logged, and withdraws the claim:

| Finding | What happens to the data |
|---|---|
| The witness counts more commits than the directory has, as after a restore from a copy | It stays |
| An invalid frame in the write-ahead log with a later one behind it | Replay ends there. The write-ahead log and later segment bytes are kept as strays |
| Segments end before the recovery point, or in another epoch | The valid prefix is served. The rest, and its records in the write-ahead log, become a stray |
| Segments before the last are missing | A partition's only replica serves the rest; a transaction whose marker is missing takes the outcome of its producer's next. Any other becomes a stray and is fetched again |
| A partition directory that no checkpoint lists, or that has grown since a clean shutdown | It is taken as it is |
| The checkpoint is missing or invalid | Every partition directory is taken as it is, from its first segment on. The write-ahead log is kept as a stray |

A crash also withdraws the claim unless the witness survives it, because the volume may be an old snapshot. The controller then
[compares logs](../../../docs/design/controller.md#log-comparison).

| Witness | Survives | Cost of each commit |
|---|---|---|
| In memory, the default | The end of the process | One write to memory |
| In `towline.witness.dir`, on another device | Also a power loss | A second sync |

Damage in a part of a
segment that an index covers shows when that part is read: each read checks the checksum, and the base
offset and leader epoch that it does not cover, and the broker then
[repairs the segment](../../../docs/design/replication.md#disk-failures). A damaged base offset that stays within a gap left
by compaction needs [gap checksums](gap-checksums.md).
