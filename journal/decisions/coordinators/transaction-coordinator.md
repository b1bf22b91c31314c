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
in the others. Stock's later figures for 64 producers reflect that load, so only the first run is a fair comparison. Stock had its defaults.

| Producers | Partitions each | Towline commits/s | Stock commits/s | Towline p99, ms | Stock p99, ms |
|---|---|---|---|---|---|
| 1 | 1 | 78, 65, 67 | 18, 13, 14 | 24, 31, 34 | 78, 112, 120 |
| 1 | 4 | 53, 44, 49 | 11, 9, 9 | 33, 39, 49 | 125, 305, 249 |
| 64 | 1 | 1,348, 822, 1,156 | 398, 28, 34 | 99, 212, 141 | 376, 3,611, 3,715 |
| 64 | 4 | 1,460, 859, 572 | 344, 26, 23 | 79, 152, 228 | 390, 5,202, 5,464 |

## Separate machines

The 4x above was mostly stock's retry backoff of 20 ms, which is a setting. [Tuned](../../measurements/figures-up-to-0.3.0.md#transactions), stock comes within 1.2x to 1.5x with few
producers. Version 1 without verification, and a backoff of 5 ms with `replica.fetch.wait.max.ms=10`, were no faster: 315 and 298 commits/s for 64
producers and 21 and 20 for one, in single runs. An earlier series, whose warm-up had failed, gave ratios of 4.7, 1.5 and 2.0 in rate for 64, 8 and 1 producers.

A trace of one producer at the coordinator, in milliseconds over five transactions. One replication, with its sync of 0.6 ms, took 3 to 4.5 ms.

| Step | Round trips | Time |
|---|---|---|
| Replicate the decision | 1 | 4.0 to 5.3 |
| Send and replicate the markers | 2 | 7.5 to 10.5 |
| Replicate the completion with the next additions | 1 | 4.4 to 5.6 |
| Answer the leaders, replicate the records, answer the client, receive EndTxn | 2.5 | The rest of about 30 |

The additions were already waiting each time, and the coordinator's steps took 0.1 to 0.5 ms, so only fewer round trips would help.

| Fewer round trips | Why not |
|---|---|
| Send markers before the decision commits | A new coordinator could abort a transaction that is partly committed |
| Append records before the addition commits | After a failover, no coordinator would send their marker |
| Open the next transaction before the markers are written | Stock's record holds one transaction, so stock could not take over |

## A race in the Java client

One of about 54,000 commits in a run on 30 Towline brokers failed with INVALID_TXN_STATE. No leader had changed for 10 s. The log has the previous transaction
complete, and neither an addition nor a record of the next. The client's sender thread reads whether batches are pending, and then takes the next request under a
lock, so `send` and `commitTransaction` can both come between. With 5 ms of sleep there, the same exception appeared at once on an all-stock cluster and on
Towline. That this caused the one failure is inferred, since no request was captured. A retriable answer [now covers](../../bugs/other/U-008-commit-before-records.md) the case without an earlier flush.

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
