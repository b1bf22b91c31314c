# Where a rebalance's time goes

One machine starves 51 real brokers, and simulated brokers have no replicas, threads or heap, so this needs separate machines. Ten brokers saturated a machine of 4 cores, and three did not.
[release-0.4.0-at-scale.md](release-0.4.0-at-scale.md) has the method, and the runs of the column for 300 brokers, which is from release 0.4.0. On [306 brokers](rebalance-at-306-brokers.md), the current build has that release's times within the noise.
The 1,008 brokers are those of the [second zone failure](zone-loss-at-1008-brokers.md), with controllers of 8 cores and no probes of leader changes.

## The table

A rebalance is 25,000 moves in 25 sequential requests, under 301 producers. `bench/time-table` joins the metadata log, each broker's arrival of each probe, and `bench/machine-sampler`'s samples.
"Applied" is up to one probe interval of 25 ms late. The columns for 1,008 brokers are the fastest and the slowest of one cluster's three rebalances.

| | 1,008 brokers, fastest | 1,008 brokers, slowest | 300 brokers |
|---|---|---|---|
| Partitions; broker machines; commit | 1.2 million; 168 of 8 cores; f927f3228 | The same | 120,000; 300 of 2 cores; 6cdf6b87 |
| **Duration, ms** | **3,262** | **4,117** | **1,914** |
| **The [limit](#the-limit), ms** | **480** | **480** | **320** |
| *Phases of a machine, ms: half / 90% / last* | | | |
| The leader has appended its moves' starts | 2,284 / 2,284 / 2,284 | 3,272 / 3,272 / 3,272 | 946 / 946 / 946 |
| It has applied every start | 2,406 / 2,438 / 2,796 | 3,378 / 3,419 / 3,649 | 985 / 1,006 / 1,606 |
| Its new replicas are in sync | 2,587 / 2,819 / 3,192 | 3,523 / 3,703 / 4,028 | 1,131 / 1,323 / 1,878 |
| It has applied every completion | 3,245 / 3,260 / 3,305 | 4,074 / 4,093 / 4,224 | 1,895 / 1,911 / 1,940 |
| The long tail, from 90% in sync to the last | 373 | 325 | 555 |
| *Single requests, ms: median / p99* | | | |
| 1,000 moves | 90 / 155 | 129 / 211 | 37 / 62 |
| A small change, acknowledged | 51 / 191 | 46 / 359 | 17 / 278 |
| That change on the median broker | 52 / 119 | 47 / 120 | 19 / 151 |
| That change on the last broker | 347 / 571 | 439 / 770 | 199 / 699 |
| A produced record | 23 / 271 | 21 / 251 | 19 / 187 |
| *Brokers' processors until 90% are in sync, %* | | | |
| Computing | 26 | 24 | 37 |
| Sending, in the tunnels | 8 | 7 | 16 |
| Waiting for the disk | 3 | 3 | 1 |
| Idle | 39 | 43 | 29 |
| Taken by other guests of the host | 17 | 17 | 7 |
| The benchmark's pollers; the kernel and others | 3; 3 | 3; 3 | 4; 6 |
| Their disks' utilization | 46 | 40 | 14 |
| Their busiest threads, % of a core on a machine | Replication 55, replay 39, clients 28 | Replication 52, replay 36, clients 31 | Compilers 29, replication 16, clients 7 |
| *The leader: computing / sending / idle; its controller thread, % of a core* | 17 / 13 / 37; 57 | 18 / 14 / 38; 54 | 28 / 10 / 53; 43 |
| *What a move waits for, ms: median / p99* | | | |
| Its request's turn | 1,070 / 2,284 | 1,834 / 3,272 | 392 / 946 |
| Its target to apply the start | 75 / 208 | 72 / 217 | 42 / 126 |
| The copy and the ISR change | 97 / 478 | 69 / 422 | 79 / 354 |
| *The machine that was slowest among the last ones, against the median one* | | | |
| Its moves | 157 against 149 | 160 against 148 | 85 against 83 |
| Its time taken by other guests, % | 53 against 12 | 59 against 12 | 62 against 3 |
| Its idle time, % | 10 against 45 | 6 against 47 | 2 against 41 |
| Its longest delay of a start, ms | 595 against 140 | 628 against 130 | 695 against 88 |

**The last ones were slower machines.** They had no more work, and had lost over half of their time to other guests.

## The limit

Round trips bound the job, since Java's admin client sends one request at a time. The least round trip between these machines averaged 2.5 ms at 300 brokers, and 4.5 ms at 1,008.

- A request needs two round trips through its broker, one for the commit, 1 ms for syncs, and 3 ms of the controller thread. That is 11.5 or 17.5 ms, 25 times.
- The last move then needs 8.5 round trips and two syncs: 1.5 through the tree, two for the copy, three for the ISR change and its commit, and two for the client's poll.
- Everything else can overlap that. A broker replays the 50,000 records in 80 ms at 1.6 us each, and receives 1.35 MB of metadata and at most 0.8 MB of records.

The median rebalance takes 5 times that limit at 300 brokers, and 7.5 times at 1,008. The aim of twice the limit is missed.

## What stands in the way

| Obstacle | Measurement | What was tried, or is left |
|---|---|---|
| The 25 requests are sequential, and each takes 5 to 7 times its limit | They take 70 to 80% of a rebalance at 1,008 brokers. One takes 25 ms without any network delay, of which the controller thread has 10, the commit 4.6 and the client 4.5 | [Three designs](../decisions/delivery/rebalance-path.md) gained 10% on one machine, and a fourth would weaken a promise. Validation on several threads is not built |
| Admission was not what delayed them | With [pacing by the median broker](../decisions/controller/slow-broker-pacing.md), a request takes 90 to 129 ms, against 73 to 90 on other machines before. The leader lost a quarter of its time to other guests, and its thread was only 57% busy | We had read the idle brokers as a wait for admission. The request's phases were traced only on one machine |
| The slowest machine sets the last broker's p99 and the tail | Without a rebalance, that p99 is already 150 to 290 ms | Its work cannot be moved or repeated, since each broker needs the whole image. [Cheaper replay and thread priorities](../decisions/delivery/last-broker.md) are in. A broker that skips foreign partitions until a client asks is not built |
| Replay costs more in a large image | 170 to 220 ms of CPU for each broker at 1.2 million partitions, including the probes | [Prefetching](../decisions/delivery/packed-image.md#prefetching) gained a fifth, and four more designs little or nothing |
| Stock brokers pace a rebalance by the slowest of them | 12.0 s against stock's 10.0, at 6cdf6b87 | [Three designs](../decisions/controller/slow-broker-pacing.md#stock-brokers), on modelled brokers |
