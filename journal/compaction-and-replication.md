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
find the last empty header. That read was not timed.

## Epochs

Found by reading the code, then reproduced by
`formerLeaderTruncatesAlthoughCompactionHasRemovedTheStartOfTheNextEpoch`. If compaction removed the
first batches of epoch 2, a restarted leader placed the end of epoch 1 at the end of that gap. A former
leader whose uncommitted records lay in the gap was told that it had not diverged, and kept them.

Assigning a gap to the later epoch would be safe for followers, but would tell consumers of a truncation
that never happened. Compaction now keeps the first header of each epoch. A log that 0.1.0 has already
compacted keeps its later epoch starts.
