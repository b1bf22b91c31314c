# What compaction must keep for replication

## Problem

A replica learns two things from batch headers alone: each producer's sequences, and where each leader
epoch starts. Compaction removes headers. A replica that fetches a compacted log, or restarts on one,
can then learn something false.

## Sequences

A fault run found three duplicates on a compacted topic. A new leader had not seen the headers of
retried batches, refused them as out of order, and the producer wrote them again in a new epoch.

| Option | Verdict |
|---|---|
| Keep every header for 15 minutes after its timestamp | 0.1.0. Clients choose timestamps and delivery timeouts, so either can defeat it |
| Keep each producer's last five headers | Not enough. While a request waits on a paused leader, the producer can send any number of batches to the next |
| Take every gap in the sequences for written | Loses records. A producer whose state has expired may skip a sequence, and its retry would be confirmed |
| Mark the header before a gap | Fails for a follower that fetched that header before the compaction |
| Mark the last empty header of each segment with the count of sequences before it | Chosen |

The mark comes after the gap, so a follower meets it wherever it started. It is in the same segment as
the headers that it replaces, so one rename commits both. It uses the base timestamp, which means
nothing in a batch without records. The count comes from the replica's producer state, so a header goes
when its producer expires, by the broker's clock.

The cost is 61 bytes for each known producer and segment, and one more read of the rewritten segments to
find the last empty header.

That read was timed later: one pass over 1,000,000 records of 100 bytes, in batches of 10 from 10 producers, on tmpfs,
four alternating runs with and without known producers. It is the CPU cost only; a read from a cold disk was not timed.

| Codec | Keys | With the read (s) | Without (s) |
|---|---|---|---|
| None | 10,000 | 1.2 to 2.2 | 0.7 to 1.5 |
| None | 1,000,000 | 3.0 to 4.2 | 2.4 to 4.0 |
| LZ4 | 10,000 | 4.4 to 5.3 | 3.1 to 3.5 |
| LZ4 | 1,000,000 | 7.2 to 8.7 | 6.1 to 8.0 |

It adds about half to a pass that removes nearly everything, and about 15% to one that keeps two thirds. It stays, because
only later batches show whether an empty header is the last, and the pass runs on a background thread. 88139e4 remembered
the empty batches, so that the rewrite did not decode them again. With 250,000 records and 2,500 keys, three alternating runs
took 146 to 292 ms instead of 288 to 318 ms, and with LZ4 663 to 744 ms instead of 751 to 848 ms. With 250,000 keys there
was no gain. That did not justify a second rule for dropping records, so f7f07b0 removed it.

## Epochs

Found by reading the code, then reproduced by
`formerLeaderTruncatesAlthoughCompactionHasRemovedTheStartOfTheNextEpoch`. If compaction removed the
first batches of epoch 2, a restarted leader placed the end of epoch 1 at the end of that gap. A former
leader whose uncommitted records lay in the gap was told that it had not diverged, and kept them.

Assigning a gap to the later epoch would be safe for followers, but would tell consumers of a truncation
that never happened. Compaction now keeps the first header of each epoch. A log that 0.1.0 has already
compacted keeps its later epoch starts.

## The rules as built

Both work on whole segments below the [last stable offset](../../../docs/design/replication.md#transactions). A segment without timestamps expires by the modification
time of its file. Compaction merges small segments. Where `retention.ms` applies, a merged one spans at most
`segment.ms`, since it expires with its newest record.

Compaction keeps offsets, the latest record of each key, the first batch header of each leader epoch, and the last of each segment. For each
idempotent producer that the partition remembers, it also keeps the headers of the last five batches and, in each
segment, the last header without records. That header counts the producer's earlier sequences, so a replica that
fetches the compacted log recognizes a retry of any age. A tombstone stays for one to two times
`delete.retention.ms` after it was first compacted. A consumer receives a header without records only at the end of a response. One pass holds as many keys as fit in
`log.cleaner.dedupe.buffer.size`; further passes do the rest.

Compaction removes aborted records, and they supersede nothing. A transaction's marker stays while any batch or header of that transaction
does, and for `delete.retention.ms` after that. The latest marker of a remembered producer also stays.

A follower whose leader has compacted records after the follower's end may have missed a tombstone, so it discards its log and
copies the partition again. The leader keeps the tombstones that such a copy has not reached, and a new leader epoch can restart the
copy. To spare a restarting broker all this, a leader compacts a segment that a follower lacks only once it is one hour old, or
`delete.retention.ms` or `max.compaction.lag.ms` if that is less.

Deleted segments and partitions are renamed to `BASE.log.deleted` and `NAME.N-towline-delete`. A thread of its own removes those,
so neither a checkpoint nor a shutdown waits for it.
