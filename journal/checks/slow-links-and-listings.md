# Independent test of slow links, delegated listings and share positions

An independent test read f1d8d4274, f23303acd, f60cf8562, f82221f60, 2aed362bb and 0ec22ab35, and ran a build with them as separate processes on a shared machine.
nftables dropped packets, `tc` limited links, and a proxy delayed or split frames. The kernel had no `netem`. The build preceded 66d2c5238.

## Finds

### A share group skips records after a restart of an emptied partition's leader

While its follower is down, a partition gets records and DeleteRecords empties it. The leader restarts, and the group moves to the log's start.
After one unclean election, new records and a restart of both brokers, the group never gets the new records below its position.

| Run | Partitions with skipped records |
|---|---|
| As described, twice | 62 and 53 of 90 |
| Without the deletion, twice | 0 of 10 |
| Without the leader's first restart | 0 of 100 |

By reading, the log's epoch history comes from its batches, so it is empty after that restart. `FormerLogs.describeEpochs` then returns no epochs, and the write clears the stored ones, as before
[T-751](../bugs/transactions/T-751-position-at-log-start.md)'s fix. The current leader epoch could be the upper bound.

### A quorum leader with an intermittently congested link no longer hands over

`RoundTrips` takes each interval's shortest round trip, so one moment with an empty queue hides the delay. The design's condition excludes this case, but names only a busy machine.

| Fault at the leader of three voters | Median change | This build hands over after | 0.4.0 |
|---|---|---|---|
| 490 kB of other traffic four times a second, on 20 Mbit/s | 200 ms | Not in 12 s, twice | 2.5 and 2.6 s |
| A random delay of up to 120 ms | 152 ms | Not in 10 s | 2.4 s |
| A random delay of up to 200 ms | 242 ms | Not in 10 s | 2.6 s |
| A constant delay of 80 ms | 181 ms | 2.5 s | 2.5 s |
| 5% loss, in one or both directions | 11 to 30 ms | 3.8 to 6.8 s, in 5 runs | 3.1 s, twice |
| 3% loss | 10 ms | 5.0 s | Not measured |
| One core, shared with 4 busy loops | 13 ms | Not in 15 s, as intended | Not measured |
| The same with 12 | 19 ms | No handover, but an election after a silence of 500 ms | Not measured |

### An expired isolation lease counts as granted

A proxy passed the arbiter's response to one leader byte by byte, in 12 s. The lease expired after 10 s, and one member then held suspect records of two brokers:
in 2 of 2 runs with consecutive fetches, and in none of 3 with 50 ms between them. A normal link gave one record, and a withheld response none.
`DeliveryIsolation` relied on the request's timeout, which restarts since 8e4c9db6d. A network does not normally split so small a response, and a cut after the grant
has the same effect, as [T-466](../bugs/transactions/T-466-fatal-record-archives-others.md) says. The archiving that can follow was not run.

## Other runs

| Run | Result |
|---|---|
| Random deletions, moves, restarts and two unclean elections on 60 partitions, 3 seeds | No acknowledged record was delivered again, of about 5,200. Two seeds had the first find in one partition each |
| 555 listings under three software names, each asking four brokers up to 10 s apart, during three restarts and a pause | No omission. 472 had duplicates, which is documented, and 24 ended at their first error |
| kafka-python asks each broker for its own groups after a restart | No omission |
| A broker restarts while one follower's link to it carries 1 Mbit/s, with continuous changes | Unfenced after 1.3 s, and new topics accept a record within 0.1 s |
| The leadership moves while a large response arrives at 300 kbit/s | The broker follows the new leader after 0.1 s, and is not fenced |
| A broker restarts with a fixed backlog, and its own link carries 2 Mbit/s | Equal metadata after 3.6 s and 677 kB, against 2.5 s and 412 kB before these changes, in one run each |

## The changed tests

These verdicts come from reading. No fix was reverted to check its test.

| Change | Verdict |
|---|---|
| f5e05048e, `TransactionalProducer` | As strict. It no longer aborts within 50 ms of a failed send |
| b8985ac0f, listing tests and `KnownBugsTest` | Stricter: `GroupReadTest` also rejects foreign ids. A block has 31 ports, which suffices, although `known-bugs/mixed/run` says 40 |
| 098e57f24, `ShareConsumerTest` and `S3StoreTest` | As strict. The former injects no fault that needs a broker timeout |
| c78176b1e, `FullState` | As strict about released memory. It no longer notices that the remaining groups grow, which was not its subject |
| 4eb8c8804, `RollingUpgradeTest` | As strict, and it starts from the only release that the next one supports for a rolling upgrade |
| 2aed362bb, listing tests | One expected failure now passes. Two cases of `ListingHistoryTest` follow the product's more frequent refusals, which cost duplicates |
| 0ec22ab35, `FormerLogsTest` | It lacks the empty history. Its history has an epoch without a record, which a broker's log does not get |
| f1d8d4274, f23303acd, f60cf8562, f82221f60 | Each adds simulated cases for its fix, and weakens none |

## Leads

- A new replica of an emptied partition should have an empty epoch history too, and so should a log that retention has emptied, after a restart.
- If only the arbiter's responses to one leader are lost, its retries renew the lease. The member got no suspect record from any broker in that run's 16 s.
- Not run: relays behind slow sources, five voters, TLS, and listings during an upgrade.
