# Each replica syncs the epoch in which its log matched

## Problem

After a power loss of all brokers, a [log comparison](log-comparison.md) could not always tell which of two tails was committed, although every disk was intact
([R-8](../../bugs/replication/R-008-diverged-tail-wins.md), [R-46](../../bugs/replication/R-046-emptied-log-waits.md), [R-47](../../bugs/replication/R-047-comparison-undoes-deletion.md),
[R-51](../../bugs/replication/R-051-offline-after-retention.md)). A leader commits its predecessors' records without writing one, so such a commit left no trace on any disk.
One of 80 real outages and 11 of about 5,000 simulated ones needed an operator, and both fault harnesses had been given one.

## Options

Only the last was built. The others were rejected by these counterexamples.

| Evidence | Problem |
|---|---|
| A control record at each epoch's start, as in Raft | It takes an offset that clients and stock replicas see |
| The leader syncs its epoch | If that disk is the restored one, its follower's committed tail looks uncommitted |
| A follower syncs the epoch before its first fetch | That shows an attempt, not a match. Followers of a leader that was dead when elected all have its epoch, on either tail |
| A follower syncs the epoch after the first response | The leader has already counted that fetch, and may have committed |
| A flag that DeleteRecords raised the start offset | It shows that the records must stay deleted, but not whether the longer log's tail is committed |
| **Each replica syncs the epoch in which it matched, before it counts** | A round trip and a sync before an epoch's first commit |

## The rule

A replica's *matched epoch* is the latest in which its log was a prefix of the leader's, with a bit for the leader itself.

- A leader saves it when it takes the role, and raises the high watermark only once it is durable.
- A follower saves it before the first append of an epoch. The write-ahead log keeps it after the truncation and before the records.
- A follower with records above its high watermark first fetches beyond every offset. Each release answers with the end of the follower's last epoch, and counts nothing.
  If the log matches, the follower syncs the epoch and then sends its position. Otherwise the leader refuses that position as before.

So a record that was first committed in epoch c is on an intact replica whose matched epoch is at least c, and every leader from c on has it.
A record is therefore uncommitted if a leader lacked it in an epoch above the matched epoch of every replica that has it. A log shows that lack
if it led that epoch, or if it has another record there. A follower that merely ends earlier shows nothing, since it may have been catching up.

The same test lets a log that has applied a deletion replace a longer one that missed it, so the cause of a start offset need not be stored.

## Where there is no evidence

The value is unknown, and the rule is not applied to that log's records, in these cases:

- Stock or release 0.4.0 has used the directory last. Both replace the checkpoint, which drops the value.
- The follower's leader is stock. It gets no query, so that its fetches stay as they were.
- The log was damaged, adopted, emptied for a new copy or moved to another directory, until its leader's next response.

One stock replica among the answers turns the rule off, since a power loss can take a committed tail from it.

## Cost

An election adds a write-ahead log entry of about 12 bytes on each replica. A follower with an uncommitted tail takes one more round trip and one more sync before the epoch's first commit.
The leader's sync runs in parallel with that. Later commits compare one value. The gap of a failover was not measured.

With a minimum ISR of 1, a record that the leader committed alone is lost if that disk is restored to a state that has the record but not the epoch. The partition used to wait then.

## What failed

- The first version took every fetch beyond all offsets for its own query. The check of a stock leader's last record sends one too, and then never ended (`StockLeaderEpochsTest`).
- It also made a replica wait for the sync before a catch-up, whose offsets commit nothing (`CatchUpTest`).

## Results

All runs are without an operator.

| Simulated runs | Seeds | Failed |
|---|---|---|
| `cascades`, with a controller that ignores the matched epochs | 1,500 | 7 |
| `cascades` | 3,000 | 0 |
| `cluster` | 2,000 | 0 |
| `compaction` and `tiered` | 300 and 150 | 0 |

The `cascades` scenario deletes no records, so only `MatchedEpochComparisonTest` covers the rules for emptied logs and missed deletions.
