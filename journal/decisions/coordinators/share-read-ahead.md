# The read-ahead of share partitions

## Problem

A share partition reads 512 KiB at a time, so that one read serves many members. Release 0.4.0 did so for every partition of a fetch, and counted the bytes afterwards
toward the groups' memory ([T-360](../../bugs/transactions/T-360-unbounded-share-read-ahead.md)). 1,200 partitions needed 600 MiB.

## Decisions

Only the chosen options were built.

| Question | Rejected, and why | Chosen |
|---|---|---|
| The pool | A quarter of `group_state`, as before: a cache then causes refusals of groups | `share_read_ahead`, 1/64 of the heap, which evicts the least recently used batches |
| Which partitions to read | All, within the pool: with a backlog, each fetch would replace the whole pool to deliver one partition | The first that can fill the response, by records and by bytes, up to a quarter of the pool |
| Partitions that await their coordinator | Counting them toward the response: one silent coordinator would hide all partitions behind them | A read starts after the round trip. Likewise, a read that an earlier fetch has left does not count |
| Eviction before the delivery | Plain LRU: concurrent fetches evict each other's reads without end | A fetch pins its batches while it waits for a read or a round trip. One that is refused memory delivers what it has |
| A batch above 512 KiB | Reserving the topic's `max.message.bytes`: a stored batch can be larger | The read ends before it allocates, and is repeated with that size |
| A batch above the pool | Waiting until it fits, which is never | A reservation is granted while pinned batches and reads are below the limit, so the pool is exceeded by one read at most |
| More partitions with a backlog than the pool holds reads | A fixed size, which read [33 bytes for each delivered one](../../bugs/transactions/T-543-share-read-amplification.md) | A partition's reads shrink after an eviction: 2.8 bytes |
| A stalled disk | | Reads take half of the pool at most. Batches in the log's cache can use the rest |

The objects of a read's batches, 112 bytes each, count only after the read. With batches of 70 bytes, that is 1.6 times the reservation.

## Result

In the three reproductions, with 400 to 1,400 partitions, no broker exits, and an ordinary consumer joins beside the backlog.
