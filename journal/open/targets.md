# Targets of releases 0.5.0 and 0.4.0

Each target is met, missed or not measured. A ratio compares with tuned stock 4.4.0.

## Release 0.5.0

Its last product change is 5dc7c7d6b, which follows ecb56711d and only removes a condition from the repair of segments. These rows replace those of 0.4.0 that have the same subject. [One machine](../measurements/release-0.5.0.md), [306 brokers](../measurements/rebalance-at-306-brokers.md) and [1,008](../measurements/rack-restart-at-1008-brokers.md) have the runs, and [speed-gaps.md](speed-gaps.md) the obstacles.
[The known issues](../../docs/known-issues.md) describe the bugs that remain of the causes K1 to K22.

| Target | State | Figure | Commit |
|---|---|---|---|
| 1,000 simulated stock brokers: a probe's p99 no longer than in 0.3.0 | Met | 77 against 100 ms on the last broker. Its commit alone takes 54 against 40 | c6f1ce232 |
| Their burst no longer than in 0.3.0 | Missed | 610 against 525 ms; 0.4.0 took 840 | c6f1ce232 |
| 300 stock brokers: last broker's p99 2x, duration 1x | Not measured | Their pacing is unchanged, and had missed both | |
| 18 stock brokers: 1x for both | Within the noise, in one cluster | 0.94x and 1.08x | |
| 1,008 Towline brokers: twice the limit | Missed | 3.2 s, or 4.7 times on a slower network and 7 times on another, in one cluster each | a21d97695 |
| 300 Towline brokers: twice the limit; acknowledged p99 4x; last broker's p99 20x | Missed | 2.3 s; 2.3x; 9.6x, on 306 brokers that shared machines | 0ec22ab35 |
| A lost zone of 1,008 brokers: no exit, second election or operator, and every record read back | Met, apart from the ISRs | About 40 stayed incomplete beside slow machines, as before the failure | a21d97695 |
| Its longest produce latency 5 s; full ISRs in 20 s | Missed | 9.5 s; 50 s for 98% | a21d97695 |
| Another broker's failover meanwhile: 2 s | Met by the controller's log | Fenced after 0.4 s | d9b009703 |
| A rack's restart at 1,008 brokers, as documented | Missed | No exit, election or loss, but `safe-to-stop` had not approved it, and producers waited 6.8 s | a21d97695 |
| A zone's partition at 1,008 brokers; transactions and groups during a zone's failures | Met in one run, apart from the ISRs | Nothing was lost or repeated. Up to 300 ISRs stayed incomplete beside slow machines, and the produce latencies were lost | 05e218de2 |
| An hour of load, churn and faults leaves the resources level | Met for the heap and threads | [105 faults](../checks/limits-and-soak.md). Descriptors rose with the segments, deleted topics left strays, and direct memory was not measured | fa8f53d80 |
| Cluster-wide overload moves no leadership | Missed | None moved under four kinds of load. Large records moved some in 2 of 3 runs, which returned by themselves | fa8f53d80 |
| Every partition returns after an outage of all brokers | Met | Five outages at 11,000 replicas | fa8f53d80 |
| 10,000 replicas and 50,000 connections under faults | Met with 12,000 connections | The machine's descriptor limit allowed no more | fa8f53d80 |
| No reproduction that passed on 0.4.0 fails | Missed | `known/listing-after-pause` fails. In all, 389 of 392 adapted cases pass, without the three of `zones`. The other two are those of M-15 and Q-13 | ddc733716 |
| K1 | Missed | Its six cases pass. D-560, D-1210, D-1361, D-1401 and D-1391's wait are open | ecb56711d |
| K2 | Missed | Its cases pass. R-580 after a reassignment and a fast clock at a start are open, and the fault harness lacks its two faults | ecb56711d |
| K3 | Missed | Its cases pass. R-600, R-604 and kafkajs's T-33 are open | ecb56711d |
| K4 | Missed | Its cases pass. Established TLS connections are in no share (N-1350) | ecb56711d |
| K5 | Missed | Its cases pass. T-540 is open for the state of 0.4.0 | ecb56711d |
| K6 | Missed | Its cases pass. T-466 is open | ecb56711d |
| K7 | Missed | Its cases pass. T-21 and a part of T-48 are open | ecb56711d |
| K8 | Missed | Its cases pass. M-721, M-1371, M-1372 and parts of T-1100 are open | ecb56711d |
| K9 | Missed | Its cases pass. Listings can have duplicates, and Q-181 is open | ecb56711d |
| K10 | Met | Its cases pass | ecb56711d |
| K11 | Met, apart from a test | Its cases pass. The fault harness has no Java client before 3.9 | ecb56711d |
| K12 | Missed | Its three cases pass. [Q-740](../bugs/quorum/Q-740-atomic-steps-are-unbounded.md) and [Q-643](../bugs/quorum/Q-643-zone-loss-at-scale.md) are open | ace2b3bf5 |
| K13 | Met on simulated brokers | Its three cases and the three scale failures pass, once each | 8e4c9db6d |
| K14 | Missed | Its three cases pass. A stored batch above a quarter of the heap stops its own partition ([R-646](../bugs/replication/R-646-large-batch-stops-replication.md)) | dce099dec |
| K15 | Missed | Its cases pass. Parts of [R-62](../bugs/replication/R-062-isolated-leader-names-itself.md) and [D-661](../bugs/storage/D-661-one-directory-delays-others.md) are open | 113e445fb |
| K16 | Missed | Its cases pass. The fix of [D-152](../bugs/storage/D-152-foreign-writer-fills-volume.md) was undone, and parts of D-650 to D-652 are open | 41db3ef8a |
| K17 | Missed | Its eight cases pass. R-660 was not reproduced, and the fix of R-9's repeated cancellation was undone | ef2ac0810 |
| K18 | Met | Its seven cases pass, and 1,000 random topologies get stock's counts | 583c833fa |
| K19, K20 | Met | Their cases pass, and differential tests compare PEM and JAAS forms with stock | d98febf88 |
| K21 | Missed | [T-686](../bugs/transactions/T-686-flink-fills-transactional-ids.md)'s bound is 2.6 times higher but remains, and a part of N-29 is open | b8a2349b6 |
| K22 | Met | An independent test checked each row in Chromium | 610e95e6f |
| The three scale failures at 300 brokers, with and without relays | Met on simulated brokers | One run each, directly after a burst | cd8e4f010 |
| The main job beside 0.4.0 and 0df05e5, three times each | Measured | A burst takes half of 0df05e5's time, with slower probes. The runs beside 0.4.0 were contended | cd8e4f010, a97a2e9f8 |
| Histories checked against every promise | Met with Towline nodes, apart from the gaps that [the check](../checks/promise-check-0.5.0.md) lists. Missed beside stock brokers | No acknowledged `acks=all` record or change was lost. Stock omitted groups from a listing, and stored a retry twice (M-40) | ecb56711d |
| Each open bug has an expected-to-fail test | Missed | [Four entries and some variants](checks.md#known-issues-without-an-expected-to-fail-test) have none | |
| The causes of `RandomFaultTest`'s chance failures are removed | Missed | [C-1170](../bugs/testing/C-1170-documented-refusal-fails-run.md) | |
| The documents agree with each other and the code | Met | [Contradictions](../checks/contradictions.md) | |
| The fixture frames match; data of every release opens; a rolling upgrade from 0.4.0; a rollback to stock | Met | In CI, with the five formats of 0.4.0 that had no example | ecb56711d |
| The release is named, and its data archived | Met | Three [changes of stored values](../checks/release-0.5.0.md) have no example | ecb56711d |
| The tarball runs the demo outside the checkout | Met | 309,910 records, none lost | ecb56711d |

# Release 0.4.0

The runs are those [on separate machines](../measurements/release-0.4.0-at-scale.md) and [on one](../measurements/release-0.4.0-one-machine.md). The last product change is 51317ace.

## Known losses

| Target | State | Figure | Commit |
|---|---|---|---|
| Every reproduction of a loss passes, and none regresses | Met | 279 of 281 [adapted](../checks/adapted-reproductions-0.4.0.patch) cases. Those of Q-13 and M-15 fail, as on 0.3.0 | 51317ace |
| Each of the 34 rows is closed, or has a failed attempt or an argument | Met | 10 are closed, 3 closed under current controllers, and 21 left | d2c5dedc |
| What independent tests of the fixes found is fixed | Missed | [Q-181](../bugs/quorum/Q-181-outdated-broker-list.md) remains for kafka-python, and for clients that share an id. Q-12 remains if the lagging voter missed a stock copy's whole run | bac3ed8f |
| Offset requests do not query the quorum under Towline controllers | Met | 0 queries against 10 | 02aed421 |

## The main job

Figures at 300 brokers are medians of nine rebalances on three alternating clusters, unless a row says otherwise. [One table](../measurements/where-time-goes.md) has the limits and what stands in the way.

| Target | State | Figure | Commit |
|---|---|---|---|
| 300 Towline brokers: last broker's p99 20x | Missed | 10x: 395 against 4,108 ms. It is 300 ms without a rebalance | 6cdf6b87 |
| Their duration 6x | Met | 6.3x: 1,594 against 9,986 ms | 6cdf6b87 |
| Their acknowledged p99 4x | Missed | 1.1x: 238 against 273 ms | 6cdf6b87 |
| Their produce p99 no worse than in 0.3.0 | Missed | 177 ms, against 146 in one cluster of 0.3.0 on the same machines | 6cdf6b87 |
| 300 stock brokers: last broker's p99 2x | Missed | 1.1x: 3,658 ms | 6cdf6b87 |
| Their duration 0.95x | Missed | 0.83x: 12,026 ms | 6cdf6b87 |
| Their duration 1.5x with compression | Missed | 0.87x in one cluster | 6cdf6b87 |
| Their new partitions are writable no later than under stock | Met | 34.6 against 48.4 s; the ranges overlap | 6cdf6b87 |
| A half-swapped cluster is no slower than one with stock brokers | Met in one cluster | 11.6 against 12.0 s, within the noise | 6cdf6b87 |
| 1,000 brokers: p99 and duration at most 1.5 times those of 300 | Met in one run, missed in its repetition | 0.8 and 1.2 times those of 306 on equally shared machines; then 2.7 and 1.8 times, partly under a profiler | 06c3cfa2 |
| 18 brokers on one machine: p99 30x, duration 8x | Missed | 20x (131 against 2,682 ms) and 7.4x (518 against 3,840), in three alternating clusters. 0.3.0 gave 15x and 5.6x beside them | 06c3cfa2 |
| Within twice the limit of the hardware | Missed | 5 times at 300 brokers, and 11 times at 1,008 | 6cdf6b87, 1f051b35 |
| A failed relay gives its children no gap, uncommitted record or lease, and gets none suspected | Met | The simulator, and [real processes](../checks/promise-check-0.4.0.md) with TLS and ACLs. On the last commit, overload made the check of suspicions inconclusive | 1f09ab7c |
| It delays them by under 200 ms | Met in the simulator | Real processes were not timed | 2353b953 |
| Fixture frames and the three scale failures, with and without relays | Met | The frames match in CI, and [all three pass](../measurements/scale-failures-with-relays.md) at 300 simulated brokers, on a busy machine | 8e4c9db6d |

## Zones, overload and disks

Each failure ran once.

| Target | State | Figure | Commit |
|---|---|---|---|
| Lost zone of 300 brokers: longest produce latency 2 s | Missed | 2.3 s by power loss and 3.2 s by silence. A partition with another broker's kill gave 12.5 s | 6cdf6b87 |
| Its return: produce p99 at most twice the steady one | Met | At most 1.3 times, in windows of 3 s | 6cdf6b87 |
| Its return: full ISRs in 10 s | Met for 99%, but missed after the partition | 8 s, with up to 31 incomplete afterwards. About 21 s after the partition | 6cdf6b87 |
| Another broker's failover meanwhile: 1 s at 300 brokers, 2 s at 1,000 | Met by the controller's log | Fenced after 0.2 and 0.75 s | 6cdf6b87, 06c3cfa2 |
| Lost zone of 1,000 brokers: longest produce latency 5 s | Missed | 51 s before the fix of [R-201](../bugs/replication/R-201-confirmations-saturate-controller.md). With it, the leaderships moved in 25 s instead of 55, and the latency was not fetched | 06c3cfa2, 1f051b35 |
| Its return: produce p99 twice the steady one, full ISRs in 20 s | Missed | A third of the brokers exited before that fix. With it, the ISRs had hardly begun to fill after 35 s | 06c3cfa2, 1f051b35 |
| A zone of 1,000 brokers by silence and by partition | Not measured | | |
| ISRs refill no later than on stock after a paused rack | Met, one run | 1.5 s against 3.4 s | 10b7e2d5 |
| 300 brokers return from a power loss without an operator | Met | 22 s, with no record lost | 6cdf6b87 |
| That time beside stock's | Not measured | | |
| Cluster-wide overload moves no leadership | Missed | 93 suspicions with 81 brokers on 4 cores, and 60 with 1,020. The 6 unmatched records are not settled | f5580f83 |
| Idle CPU and packets at 1,000 brokers at most three times those at 20 | Met in one short sample | 0.9 and 2.0 times. The 18 brokers had just started | 06c3cfa2 |
| 10,000 replicas, 50,000 connections and 10 TB in a 4 GiB heap | Not measured | 95 to 119 MiB of heap with 12,000 connections; 50,000 were not run | b2160850 |
| A cluster with full disks serves consumers and recovers without a restart | Met, one run | Writes resume 0.8 s after a lower retention | b2160850 |

## Balancing

Each scenario ran once.

| Target | State | Figure | Commit |
|---|---|---|---|
| 12 brokers grow to 16, drain to 10 and lose one, with moves starting in 15 s | Met, with each kind of broker | 4.2 to 5.2 s | 98af0de2 |
| No broker over 10% above the mean | Met with Towline brokers; missed in one step with stock | Traffic 1.04 to 1.06, and with stock up to 1.108. Bytes 1.08, and 1.12 to 1.14 after the drain, whose racks allow no less than 1.11 | 98af0de2 |
| At most 1.2 times the least bytes | Met | 0.96 to 1.07 | 98af0de2 |
| Produce p99 within twice the steady one | Met, apart from the lost broker's failover | 0.9 to 1.2 times. The pacer changed once more afterwards | 5e445bc5 |
| The same under random kills, with the history checker | Met with Towline brokers; not measured at that size with stock | No violation in two runs. Stock passes with 7 brokers | 98af0de2 |
| No move in a balanced hour | Met in simulated time | | 658504d9 |
| A plan for 1.2 million partitions in 2 s | Met | 1.1 to 1.6 s of CPU | 5e445bc5 |
| The main job within 5% with the balancer | Not measured to that precision | 478 (383-669) ms with it and 435 (384-691) without, in nine rebalances each; p99 109 and 101 | 98af0de2 |
| The demo shows a broker's join | Met | | ca81696e |

## The data path

| Target | State | Figure | Commit |
|---|---|---|---|
| A move reaches 80% of a synced file copy | Not measured | Three runs of under 30 s: 853 to 964 MiB/s, against a copy of 342 to 822; no faster than before | 61030739 |
| Produce p99 during a move or cold read at most 3 times the quiet one | Not measured for 30 s | One short run each: 2.1 to 2.9 times in a move, and 1.0 in a cold read, whose consumer is 36% slower | 835318dd |
| Large batches: 85% of direct I/O and 1x, at half of stock's CPU | Missed | 0.54x (203 against 373 MiB/s) at 55% of the CPU, in three alternating runs of 30 s. Three replicas write 608 MiB/s, where one direct writer averaged 599 over 20 GiB | 50995602 |
| 16 KB batches on 1,000 partitions: 1.5x | Missed | 0.58x in three alternating runs. The target is above that [disk's limit](../decisions/storage/shared-flushes.md) for synced writes, of which it reaches 70% | 835318dd |
| A default Java producer on one partition: 2x | Missed | 1.98x (46.3 against 23.5 MiB/s); the three pairs gave 2.6, 1.8 and 2.0 | 50995602 |
| Cached reads 1x, and 1.3x with TLS | Missed | 0.50x, and 0.99x with TLS, in three alternating runs of 26 to 47 s | 50995602 |
| Compaction 2x, and linear up to 50 million keys | Not measured for 30 s | 2.6x (309 against 119 MB/s) in three alternating runs of 9 to 27 s. Linear in two of three earlier runs | 50995602 |
| OffsetFetch, ListGroups and ListOffsets take at most one more round trip | Missed for ListGroups, which takes two | 0.52x, 0.28x and 0.56x on three brokers, in three alternating runs | 50995602 |
| Small requests and the idle footprint no worse than in 0.3.0 | Missed for CPU | Three simultaneous pairs: 2 to 10% more CPU for a record; p99 33 against 30 ms, idle CPU 2.3 against 2.2% of a core, 410 against 411 MiB | 3162b251 |
| 40,000 producers write 2 million records a second through a rebalance | Met in one run | [2.02 million a second](../measurements/1000-brokers.md#2-million-records-a-second) in batches of 50, all read back; p99 0.37 to 16 s by the generators' machine | e97e05fc |

## Features

Tiered storage is refused without `unstable.api.versions.enable=true`.

| Target | State | Figure | Commit |
|---|---|---|---|
| Plug-ins, OAuth and Kerberos: swap and rollback with unchanged files and decisions; Strimzi's plug-ins; bad tokens refused | Met | Eight kinds and both mechanisms. An independent test left three differences in access | efca0d1d |
| No cost without plug-ins; a connection storm and a policy beside stock | Met | Rebalance 478 (383-669) ms against 424 (310-605) at f5580f83, and 143 against 142 us for a record. Logins 1.2x to 1.7x, creation under a policy 2.8x | 98af0de2, 3162b251, 06c3cfa2 |
| Tiered storage: every record with stock and Towline leaders in turn | Missed | [Four defects of stock leaders](../../docs/known-issues.md#unfinished-features) remain, which all-stock clusters share | 755e811e |
| Nothing is lost under faults, and no object outlives its topic | Missed | D-209 was open. An independent test found a loss and two wrong answers, whose fixes nobody else has tested | 755e811e |
| A 95% tiered broker drains ten times as fast | Met | 1.0 to 1.3 s against 17.5 to 21.9 in three runs | 3162b251 |
| Catch-up reads 2x | Met | 3.4x to 4.6x in three alternating runs | 3162b251 |
| Produce p99 meanwhile within twice the quiet one | Met in five of six runs | 1.6 to 1.85 times, and once 2.09 | 5e445bc5, 3162b251 |
| Share and streams groups: ApiVersions and frames equal stock's | Met | Default settings; frames for all 15 APIs | f20d5118 |
| Real clients and both tools through a swap and a rollback | Met | `ShareSwapTest`, `ExactlyOnceStreamsTest`, and one run on a default stock cluster | a797dd8a |
| Share rules under random faults | Met | 47 faults and 246,451 confirmed acknowledgements. Beside stock brokers, a deposed stock leader redelivered 20 records | a797dd8a |
| 64 share consumers 2x | Met | 2.41 against 0.19 million records/s in three alternating runs, of 12 and 3 million records | 98af0de2 |
| A streams rebalance no slower | Met | Medians of three: start 4.0 against 6.0 s, join 3.8 against 6.8, leave 3.2 against 3.4 | 98af0de2 |

## The project

| Target | State | Figure | Commit |
|---|---|---|---|
| `./build check` in 5 minutes | Met | 147 s | bbd5b10f |
| `./build verify` in 15 minutes | Met | 739 s | e0ebaada |
| An independent check of the promises | Missed for one promise | No record or change was lost in 11 histories. Two listings were incomplete ([T-147](../bugs/transactions/T-147-listing-lacks-a-coordinator.md)), which has no test or attempted fix | 51317ace |
| Data of every release opens; a rolling upgrade from 0.3.0; a rollback to stock | Met | `ReleasedDataTest`, `RollingUpgradeTest` and the swap tests, in CI | 51317ace |
| The main job against 3a880973 and 0df05e5, three times each | Measured; it is a regression | With 1,000 simulated stock brokers, the probe's p99 is 229 ms against 89 and 45, and the burst takes 741 ms against 526 and 1,050. Not bisected | 51317ace |
| The release is named, and its data archived | Met | Five [new formats](../checks/release-0.4.0.md) have no archived example | 7e1c891d, 25830d40 |
| The tarball runs the demo outside the checkout | Met | 90,050 records, none lost | 794c41ff |
| Names, package cycles, repeated backoffs and maps, the storage interface | Met for names and cycles, and [in part](../decisions/platform/code-structure.md) for the rest | | 1f09ab7c |
