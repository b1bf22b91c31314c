# Targets of release 0.4.0

Each target is met, missed or not measured. A ratio compares with tuned stock 4.4.0. Figures at 3a880973 are those of release 0.3.0
([method](../measurements/release-0.3.0-at-scale.md)).

## Known losses

| Target | State | Figure | Commit |
|---|---|---|---|
| Every reproduction of a loss passes, and none regresses | Missed | 278 of 281 [adapted](../checks/adapted-reproductions-0.4.0.patch) cases. `listing-after-pause` still fails, and so do the cases of Q-13 and M-15, as on 0.3.0 | 10b7e2d5 |
| Offset requests do not query the quorum under Towline controllers | Met | 0 queries against 10 | 02aed421 |

## The main job

| Target | State | Figure | Commit |
|---|---|---|---|
| 300 Towline brokers: last broker's p99 20x, duration 6x, acknowledged p99 4x | Missed | 6.4x, 2.2x, 3.5x on one cluster with much steal time ([runs](../decisions/delivery/busy-link.md)); two of its four rebalances stalled | d6672ad4 |
| 300 Towline brokers: produce p99 no worse than 91 ms | Missed | 191 to 1,530 ms | d6672ad4 |
| 300 stock brokers: last broker's p99 2x, duration 0.95x | Not measured | One cluster, not three alternating ones: 2.1x, within its noise, and 1.13x | f744aeac |
| 300 stock brokers: duration 1.5x with compression | Not measured | | |
| 300 stock brokers: new partitions are writable no later than under stock | Missed | 89 s against 80 s | 3a880973 |
| 1,000 brokers: p99 and duration at most 1.5 times those of 300 | Not measured | | |
| 18 brokers on one machine: p99 30x, duration 8x | Missed | 17x, 5.4x | 3a880973 |
| A failed relay delays its children by under 200 ms, and gives them no gap, uncommitted record or lease | Met in the simulator | Real processes show delivery, but were not timed | 2353b953 |
| Fixture frames and the three scale failures, with and without relays | Not measured | All pass without relays; S1 has only a benchmark run with them | 2353b953 |

## Zones, overload and disks

| Target | State | Figure | Commit |
|---|---|---|---|
| Lost zone of 300 brokers: longest produce latency 2 s | Missed | 4.6 s, and six sends of 30 s, with the default `request.timeout.ms` | 87a3e374 |
| Its return: produce p99 at most twice the steady one | Missed | 2.0 times, and 4.7 times for 9 s | 87a3e374 |
| Its return: full ISRs in 10 s | Missed | 99% after 12 s; three to five stayed incomplete | 87a3e374 |
| Another broker's failover meanwhile: 1 s at 300 brokers | Not measured | | |
| The same in 2 s at 1,000 brokers | Not measured | 0.4 to 0.7 s with simulated brokers; no real run | 10b7e2d5 |
| Lost zone of 1,000 brokers: longest produce latency 5 s, return p99 twice the steady one, full ISRs in 20 s | Not measured | | |
| ISRs refill no later than on stock after a paused rack | Met, one run | 1.5 s against 3.4 s | 10b7e2d5 |
| 300 brokers return from a power loss without an operator | Not measured | | |
| Cluster-wide overload moves no leadership | Not measured | One run on 30 brokers: 0 suspicions against 10; not repeated on 81 | 10b7e2d5 |
| Idle CPU and packets at 1,000 brokers at most three times those at 20 | Not measured at 1,000 | At 300, a child sends 2.95 times and a relay 5 times the packets of 21 on loopback | 87a3e374 |
| 10,000 replicas, 50,000 connections and 10 TB in a 4 GiB heap | Not measured | 95 to 119 MiB of heap with 12,000 connections; 50,000 were not run | b2160850 |
| A cluster with full disks serves consumers and recovers without a restart | Met, one run | Writes resume 0.8 s after a lower retention | b2160850 |

## Balancing

| Target | State | Figure | Commit |
|---|---|---|---|
| 12 brokers grow to 16, drain to 10 and lose one, with moves starting in 15 s | Met, one run with each kind of broker | 1.3 to 6 s, before the leader handover and the rule for stock leaders | fa9308d5 |
| No broker over 10% above the mean | Missed for leader traffic in 3 of 6 steps | Bytes 1.00 to 1.09 of the rack's mean; traffic 1.05 to 1.22 | fa9308d5 |
| At most 1.2 times the least bytes | Missed in 1 of 6 steps | 0.99 to 1.23 | fa9308d5 |
| Produce p99 within twice the steady one | Missed, on an overloaded machine | 9 to 100 times | fa9308d5 |
| The same under random kills, with the history checker | Not measured | The simulator passes; the history checker was not run | 5578d508 |
| No move in a balanced hour | Met in simulated time | | 5578d508 |
| A plan for 1.2 million partitions in 2 s | Missed, on a busy machine | 1.6 to 2.5 s of CPU | fa9308d5 |
| The main job within 5% | Not measured | | |
| The demo shows a broker's join | Met | | ca81696e |

## The data path

| Target | State | Figure | Commit |
|---|---|---|---|
| A move reaches 80% of a synced file copy | Not measured | Three runs of under 30 s: 853 to 964 MiB/s, against a copy of 342 to 822; no faster than before | 61030739 |
| Produce p99 during a move or cold read at most 3 times the quiet one | Missed for cold reads | 1.9 to 2.2 times in a move; 3.8 to 16.5 in a cold read | 61030739 |
| Large batches: 85% of direct I/O and 1x, at half of stock's CPU | Missed | 57% and 0.71x to 0.95x, at 41% of the CPU | 61030739 |
| 16 KB batches on 1,000 partitions: 1.5x | Missed | 0.35x to 0.65x | 61030739 |
| A default Java producer on one partition: 2x | Missed | 1.8x to 2.2x | 61030739 |
| Cached reads 1x, and 1.3x with TLS | Missed | 0.73x and 1.05x, one run on a busy machine | 57e39b46 |
| Compaction 2x, and linear up to 50 million keys | Missed | 1.5x to 1.9x in three single runs on a busy machine; not run beyond 500,000 keys | 2a61f538 |
| OffsetFetch, ListGroups and ListOffsets take at most one more round trip | Missed for ListGroups, which takes two | 0.38x, 0.24x and 0.8x on three brokers, one run on a busy machine | 57e39b46 |
| Small requests and the idle footprint no worse than in 0.3.0 | Not measured | One run: 197 against 191 µs of CPU; the footprint was not measured | 61030739 |
| 40,000 producers write 2 million records a second through a rebalance | Not measured | | |

## Features

None of these is built, so their targets are not measured, and each is refused.

| Feature | Targets |
|---|---|
| Plug-ins, OAuth and Kerberos | Swap and rollback with unchanged files and decisions; no cost without plug-ins |
| Tiered storage | A 95% tiered broker drains ten times as fast; catch-up reads 2x, with produce p99 within twice the quiet one |
| Share groups and streams groups | ApiVersions equals stock's; 64 share consumers 2x; a streams rebalance 1x |

## The project

| Target | State | Figure | Commit |
|---|---|---|---|
| `./build check` in 5 minutes | Met | 147 s | bbd5b10f |
| `./build verify` in 15 minutes | Met | 652 s, idle | 3f0dd0d6 |
| An independent check of the promises, and the other release checks | Not measured | | |
