# Targets of release 0.4.0

Each target is met, missed or not measured. A ratio compares with tuned stock 4.4.0. Figures at 3a880973 are those of release 0.3.0
([method](../measurements/release-0.3.0-at-scale.md)).

## Known losses

| Target | State | Figure | Commit |
|---|---|---|---|
| Every reproduction of a loss passes, and none regresses | Missed | 271 of 281 cases; `listing-after-pause` still fails, and `paused_follower_stays_throttled` has regressed | f7925fb0 |
| Offset requests do not query the quorum under Towline controllers | Met | 0 queries against 10 | 02aed421 |

## The main job

| Target | State | Figure | Commit |
|---|---|---|---|
| 300 Towline brokers: last broker's p99 20x, duration 6x, acknowledged p99 4x | Missed | 6.3x, 1.6x, 0.9x | 3a880973 |
| 300 Towline brokers: produce p99 no worse than 91 ms | Not measured | | |
| 300 stock brokers: last broker's p99 2x, duration 0.95x | Missed | 2.0x, 0.58x | 3a880973 |
| 300 stock brokers: duration 1.5x with compression | Not measured | | |
| 300 stock brokers: new partitions are writable no later than under stock | Missed | 89 s against 80 s | 3a880973 |
| 1,000 brokers: p99 and duration at most 1.5 times those of 300 | Not measured | | |
| 18 brokers on one machine: p99 30x, duration 8x | Missed | 17x, 5.4x | 3a880973 |
| A failed relay delays its children by under 200 ms, and gives them no gap, uncommitted record or lease | Not measured | | |
| Fixture frames and the three scale failures, with and without relays | Not measured | | |

## Zones, overload and disks

| Target | State | Figure | Commit |
|---|---|---|---|
| Lost zone of 300 brokers: longest produce latency 2 s | Missed | 4.7 s | 3a880973 |
| Its return: produce p99 at most twice the steady one | Missed | 16 times | 3a880973 |
| Its return: full ISRs in 10 s | Missed | 18 s | 3a880973 |
| Another broker's failover meanwhile: 1 s at 300 brokers | Not measured | | |
| The same in 2 s at 1,000 brokers | Missed | 14 to 34 s, simulated brokers | 3a880973 |
| Lost zone of 1,000 brokers: longest produce latency 5 s, return p99 twice the steady one, full ISRs in 20 s | Not measured | | |
| ISRs refill no later than on stock after a paused rack | Missed | 19 s against 1.5 s | 3a880973 |
| 300 brokers return from a power loss without an operator | Not measured | | |
| Cluster-wide overload moves no leadership | Missed | 148 to 189 suspicions | 3a880973 |
| Idle CPU and packets at 1,000 brokers at most three times those at 20 | Missed | 3.1 times the packets at 81 | 3a880973 |
| 10,000 replicas, 50,000 connections and 10 TB in a 4 GiB heap | Not measured | | |
| A cluster with full disks serves consumers and recovers without a restart | Missed | Brokers exit | 3a880973 |

## Balancing

No balancer exists yet, so none of these is measured: 12 brokers grow to 16, drain to 10 and lose one, within 10% of the mean and 1.2 times the least
bytes, with moves starting in 15 s and produce p99 within twice the steady one; the same with stock brokers and under faults; no move in a balanced hour;
a plan for 1.2 million partitions in 2 s; the main job within 5%; the demo.

## The data path

| Target | State | Figure | Commit |
|---|---|---|---|
| A move reaches 80% of a synced file copy | Missed | About 40% | 3a880973 |
| Produce p99 during a move or cold read at most 3 times the quiet one | Missed | 25 to 40 times | 3a880973 |
| Large batches: 85% of direct I/O and 1x, at half of stock's CPU | Missed | 0.3x to 0.8x, at 90% | 3a880973 |
| 16 KB batches on 1,000 partitions: 1.5x | Missed | 0.8x | 3a880973 |
| A default Java producer on one partition: 2x | Missed | 0.9x to 1.4x | 3a880973 |
| Cached reads 1x, and 1.3x with TLS | Missed | 0.36x, 0.7x | 3a880973 |
| Compaction 2x, and linear up to 50 million keys | Missed | 0.28x | 3a880973 |
| OffsetFetch, ListGroups and ListOffsets take at most one more round trip | Missed | 0.13x to 0.4x | 3a880973 |
| Small requests and the idle footprint no worse than in 0.3.0 | Not measured | | |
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
| `./build verify` in 15 minutes | Missed | 26 minutes beside other clusters; not measured idle | cd00f228 |
| The release checks | Not measured | | |
