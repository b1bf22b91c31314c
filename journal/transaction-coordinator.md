# The transaction coordinator

## Problem

A stock broker cannot be replaced while its clients use transactions. The replacement has to take over a partition of
`__transaction_state` with open transactions and hand it back, so the records, epochs and errors are fixed. What is free is when the
coordinator waits. The target was twice stock's commit rate and half its p99.

## Decisions

**One runtime for both coordinators.** The group runtime already ran ahead of its log, held responses until the commit, confirmed its
leadership for reads, and discarded its state after a failed append. With it, a transactional id needs no "transition in progress"
state: two leaders that add partitions at the same time both succeed, often in one batch. Stock refuses the second with
CONCURRENT_TRANSACTIONS, and its leader retries after 20 ms. The runtime gained a task after a commit (markers), and an append that may be
refused without a reload (a producer's batch in `__consumer_offsets`).

**The next transaction waits in the coordinator.** A transaction of version 2 then costs four replicated syncs in sequence: addition,
records, decision, markers. The record that completes it shares a batch with the next addition.

| Option | Why not |
|---|---|
| Refuse until the markers are written | The client backs off for 20 to 100 ms, longer than the whole transaction takes |
| Answer EndTxn after the markers | The same rate, but one more sync in every commit's latency, and one offline partition blocks the answer |
| Wait without a limit | Brokers batch the additions of many producers, so one offline partition would stall unrelated ones. The limit is 500 ms from the decision, not from each request |

These were rejected by reasoning and not built, so the gain of each decision by itself is not measured.

**Up to 8 connections to a broker for markers, and 8 for additions.** A broker serves one request of a connection at a time. On a
shared connection, a waiting addition would block the marker that it waits for. Entries are batched only while all connections are busy.

## Measurements

`bench/transaction-load`, Java client 4.4.0, version 2, three brokers with 1 GB heaps on one 32-core machine, 10 s after a 10 s warm-up,
three alternating runs. Towline syncs every write and stock does not. Other work held the load average at 52 to 55 in the first run and at 126 to 317
in the others. Stock's later figures for 64 producers reflect that load, so only the first run is a fair comparison. Separate machines were not measured.

| Producers | Partitions each | Towline commits/s | Stock commits/s | Towline p99, ms | Stock p99, ms |
|---|---|---|---|---|---|
| 1 | 1 | 78, 65, 67 | 18, 13, 14 | 24, 31, 34 | 78, 112, 120 |
| 1 | 4 | 53, 44, 49 | 11, 9, 9 | 33, 39, 49 | 125, 305, 249 |
| 64 | 1 | 1,348, 822, 1,156 | 398, 28, 34 | 99, 212, 141 | 376, 3,611, 3,715 |
| 64 | 4 | 1,460, 859, 572 | 344, 26, 23 | 79, 152, 228 | 390, 5,202, 5,464 |

## Wrong first versions

All were found by reading, not by a failing test.

- **Any success of a marker counted.** After a leader change the marker goes to the new leader too. If the old leader's answer completed the
  transaction, the second marker could end the next one. Only the latest attempt counts now.
- **Any EndTxn of the previous epoch was a retry,** as on stock. If the successor uses the old protocol, a fenced producer's abort then
  returns the successor's epoch. The retry rule now requires that the end of the transaction raised the epoch.
- **A timed-out connection was closed in order,** so the kernel could still deliver its marker after the retry. It is now reset. No test covers this.

A topic that the coordinator's image lacks is not necessarily deleted: a new coordinator may be behind the old one. Its marker is skipped only
once the image has reached a high watermark that was read after the decision.

Below version 2, a delayed duplicate of EndTxn or of a marker is identical to the next transaction's. [delayed-requests.md](delayed-requests.md) has the defence.
