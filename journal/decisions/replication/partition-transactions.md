# Transaction state in a partition

## Problem

A `read_committed` consumer needs the last stable offset and the aborted ranges. Release 0.1.0 kept neither: as the successor of a
stock leader it served aborted records, and its compaction let them supersede committed ones. The state must follow from the log
alone, since stock may have written it, and no disk access may happen under a replica's lock.

## Aborted ranges

| Option | Cost | Verdict |
|---|---|---|
| Stock's `.txnindex` for each segment | 34 bytes on disk for each abort. One more file to sync, truncate, repair and move, and a disk read in fetches that the cache serves | Rejected |
| One list in memory, ordered by marker | 32 bytes. A lookup scans all aborts within the longest open transaction: 90,000 at 100 a second and 15 minutes, for each batch that compaction reads | Rejected |
| A sorted array for each producer | 16 bytes, counted as 24, and a binary search for each transactional batch | Chosen |

These figures are calculated. The price is a limit: with a 1 GiB heap a broker holds 2.2 million aborts, and then refuses new
transactions. Merging consecutive aborts of one producer would lift it for producers that only abort, and was not built.
Since [T-1082](../../bugs/transactions/T-1082-aborts-stop-transactions.md) and [T-1160](../../bugs/transactions/T-1160-compaction-loads-evicted-aborts.md), the limit applies only to open transactions and to aborted ones that span two segments.

A fetch derives its list from the batches in the response, not from their offset range. With a range query, an entry whose marker
compaction has removed would make the client discard that producer's later, committed records. An outdated snapshot has such entries.

## Truncation

Stock reloads a snapshot and replays. Here a marker stays in a queue until the high watermark passes it, which the last stable offset
needs anyway, so a truncation reopens its transaction from memory. Only an unclean election removes committed markers. The first plan
for that was to copy the whole log again, which would leave the leader with the only copy; the follower reads its own log instead.

The first design also restored each producer's earlier epoch. That is unsafe without its sequences: a late retry would be stored twice
in a transaction that is about to commit. An epoch that was issued remains a valid fence, so entries keep it, and a marker is checked
against the epoch of the open transaction.

## Verification

An abort marker can arrive between the coordinator's answer and the append, which would open a transaction that nobody ends. Stock
keeps a guard object for each producer and expires it. Here the guard is a value, the leader epoch and the end offset, and is compared
with the offset of the producer's last marker, so a failed verification leaves no state. In `transaction.version` 2 the previous
transaction's marker usually overlaps the verification. It cannot end the new epoch's transaction, so it invalidates no guard.

Towline handles a connection's Produce requests concurrently. Batches therefore queue behind the one that is being verified; without
the queue, the third batch overtakes the second once the first has opened the transaction.

## Compaction

- A header without records still opens a transaction in stock's replay. Clearing its transactional flag would free the marker
  sooner, but a stock follower with the earlier batches refuses such a header. The marker therefore stays with any header.
- The timer of tombstones starts at a record's first compaction, which can be long before its transaction's data is gone. Markers use
  stock's delete horizon instead.
- A snapshot can list a transaction as open whose batches and marker are all gone. Recovery checks that a batch of it remains.
- A repair from a less compacted replica could restore aborted records whose range and marker are gone. It reads the outcomes from
  that replica.

## Saved state

A snapshot of 0.1.0 cannot show whether the log has transactions, because their producers may have expired. The first start therefore
reads each log once. The new row has the snapshot's end offset, because 0.1.0 copies rows that it does not know into later snapshots.

## Cost without transactions

Thread CPU time of an idempotent Produce in `ScriptedCluster`, without sockets, in five alternating runs on a loaded machine:

| Build | Median ns for each batch, by run |
|---|---|
| `5da940b`, before | 687, 574, 577, 477, 578 |
| With transactions | 643, 439, 526, 969, 640 |

The noise exceeds any difference. The path gains two flag tests and a test of an empty map, and a producer's entry gains 16 bytes.

## What random tests do not reach

With the guard's comparison removed, 250 simulator seeds passed: the marker must fall between the coordinator's answer and the append.
`TransactionalAppendTest` scripts that order and fails.

## The rules as built

Every replica derives its open and aborted transactions from its log, also from one that a stock broker wrote.

| Request | What the leader does |
|---|---|
| The batch that opens a transaction in the partition | Asks the coordinator first, which from Produce 12 on also adds the partition. The producer's later batches wait behind it. If a marker arrives meanwhile, it asks again |
| A batch or a marker with an earlier producer epoch | `INVALID_PRODUCER_EPOCH`. In `transaction.version` 2, a marker must also be above the epoch of the open transaction |
| A marker with an earlier coordinator epoch | `TRANSACTION_COORDINATOR_FENCED` |
| Any other marker | Acknowledges it as with `acks=all`. It needs `ClusterAction` on the cluster, or `Alter`, as for `kafka-transactions abort` |
| Fetch or ListOffsets with `read_committed` | Stops at the *last stable offset*: the first batch of a transaction whose marker is not below the high watermark |

- While a live follower runs release 0.1.0, new transactions get `NOT_ENOUGH_REPLICAS` and the reason.
- A producer with an open transaction neither expires nor is evicted.
- An aborted transaction takes 24 bytes of the producers' memory until its marker is deleted. Once transactions take half of that
  memory, the partitions that hold the most answer new transactions with `NOT_ENOUGH_REPLICAS` and the reason.
