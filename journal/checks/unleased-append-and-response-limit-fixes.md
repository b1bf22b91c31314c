# Independent test of appends without a lease, the response limit and a quota's queue

An independent test read bdcf53746, 19f80bd11, 72c2b3e13, 498eb3312 and 641375205, and ran da84f5a5e on real processes beside a21d97695 and 0.4.0.
It found one regression, a delay without a loss. The host was shared and overloaded; the older builds ran under similar load.

## Find: a stalled catch-up stops a healthy leader's replication for 30 s

It comes from 498eb3312, the fix of [R-1321](../bugs/replication/R-1321-catch-up-exhausts-heap.md), and 0.4.0 does not have it.
It breaks "producers keep writing while one broker is silent", for partitions without a replica on that broker.

1. Broker 1, with a heap of 256 MiB, restarts and catches up with large records over a link of 200 Mbit/s.
2. Another topic is on brokers 2 and 1, with a minimum ISR of 2. It gets bursts of eight records of 900 KB, and records of 10 bytes, with `acks=all`.
3. The sources of the catch-up become silent.

| Case | Longest write to the other topic | a21d97695 | 0.4.0 |
|---|---|---|---|
| One source pauses, records of 16 MB | 30.7 s | 0.6 s | 1.2 s |
| Two sources and their link stop, records of 8.3 MB | 31.4 s, and five ISRs fell below the minimum | 0.6 s | 0.6 s |
| Three sources and their link stop, records of 8.3 MB | 29.6, 31.6 and 30.1 s | 0.7 s | 0.6 s |
| The first two cases without the fault | 1.9 and 1.7 s | Not run | Not run |

Each figure is one run. The records of 10 bytes waited as long as the bursts. Before the fault, the median burst took 0.2 to 4.2 s, and 0.03 to 0.07 s on the older builds.

**Metadata waits too.** In the third case, one CreateTopics of 200 topics with 17 KB of configs each reached broker 1 after 25 s, in 2 of 2 runs.
It had no delay on both older builds, or with short configs. So a response of the metadata log can exceed 2 MiB, contrary to R-1321 and the constant's comment.

**Cause.** `LargeResponseGate` has one pool for all of a node's connections. A half-received response keeps its reservation until its request timeout.
An ordinary response above 2 MiB that exceeds the remainder then pauses its connection, and with it all partitions of that leader.
Three runs had no stall: one with records of 12 MB, which leave 7 MB of the pool, and two in which two sources paused but their link did not.

**Untested fix.** Give the catch-up connections the threshold of 2 MiB and a pool of their own, restore 12 MiB for sessions, and exempt the quorum's connections.

## What held

| Test | Result |
|---|---|
| 8 rounds: the controller and a broker pause, then another broker stops and restarts. All three `acks` settings share the partitions, and short-lived producers close with waiting requests | None of 16,438 `acks=all` and 14,624 `acks=1` records was lost. The idempotent producer had no duplicate or reordering. `client_traffic` returned to 0 |
| 5 such rounds with SIGKILL | None of 9,274 `acks=all` records was lost. 43 `acks=1` records were, which the guarantees allow |
| 11 or 28 producers send 18 or 36 MB each to a leader without a lease and a follower, and exit; 3 runs with `acks=1`, 1 with `acks=0` | The leader's healthy partition served reads and writes |
| N-1320's case, but each later consumer keeps its idle connection for 12 s; 1 run | 3 MB in 70 s, which is the quota |

A producer that exits with unsent bytes goes unnoticed, probably because its close is queued behind them. With 36 MB each and `acks=1`, 28 such producers held 114 of 128 MiB of `client_traffic`, and 74 on 0.4.0.

## Verdicts

| Commit | Verdict | Its tests, by reading |
|---|---|---|
| bdcf53746 | Holds | Both changed tests are stricter: one adds `acks=0`, and one no longer expects its failure. The latter fails without the fix |
| 19f80bd11 | Holds, with the limit above | The new test fails without the fix. It calls `cancel` itself, so it covers no socket's close |
| 72c2b3e13 | Moves code without changing its behavior | None changed |
| 498eb3312 | Causes the find. R-1321's own case was not repeated | The new test fails without the fix. An existing one uses `MAX_UNCOUNTED_BYTES`, so it silently stopped requiring that a response of 12 MiB never waits |
| 641375205 | Holds | The new test sets `isClosed` itself, so it would pass without the close listener in `ClientQuotas` |

## Leads

- A combined node's voter shares the gate's pool, so a large metadata batch could delay commits or an election.
- Responses that wait for the pool restart their timeouts, so many silent sources could hold it for several timeouts in turn.
- The gate has no queue, so a steady flow of ordinary responses could starve a large one.
- A close that precedes `setCloseListener`, during a long validation or a transaction's verification, ends no wait.
- Not run: the find at larger heaps or with a spare replica, TLS between brokers, stock nodes, and kafkajs.
