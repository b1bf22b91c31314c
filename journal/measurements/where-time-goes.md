# Where a rebalance's time goes

One machine starves 51 real brokers, and simulated brokers have no replicas, threads or heap, so this needs separate machines. Ten brokers saturated a machine of 4 cores, and three did not.
[release-0.4.0-at-scale.md](release-0.4.0-at-scale.md) has the method, and the runs of the column for 300 brokers, which is from release 0.4.0. On [306 brokers](rebalance-at-306-brokers.md), the current build has that release's times within the noise.
The 1,008 brokers are those of the [last run](rack-restart-at-1008-brokers.md), with controllers of 8 cores and no probes of leader changes.

## The table

A rebalance is 25,000 moves in 25 sequential requests, under 301 producers. `bench/time-table` joins the metadata log, each broker's arrival of each probe, and `bench/machine-sampler`'s samples.
"Applied" is up to one probe interval of 25 ms late. The columns for 1,008 brokers are the fastest and the slowest of one cluster's three rebalances.

| | 1,008 brokers, fastest | 1,008 brokers, slowest | 300 brokers |
|---|---|---|---|
| Partitions; broker machines; commit | 1.2 million; 168 of 8 cores; a21d97695 | The same | 120,000; 300 of 2 cores; 6cdf6b87 |
| **Duration, ms** | **3,173** | **3,875** | **1,914** |
| **The [limit](#the-limit), ms** | **690** | **690** | **320** |
| *Phases of a machine, ms: half / 90% / last* | | | |
| The leader has appended its moves' starts | 2,394 / 2,394 / 2,394 | 2,338 / 2,338 / 2,338 | 946 / 946 / 946 |
| It has applied every start | 2,481 / 2,584 / 2,831 | 2,416 / 2,487 / 2,987 | 985 / 1,006 / 1,606 |
| Its new replicas are in sync | 2,725 / 2,885 / 3,067 | 2,643 / 2,952 / 3,753 | 1,131 / 1,323 / 1,878 |
| It has applied every completion | 3,115 / 3,138 / 3,183 | 3,793 / 3,811 / 3,929 | 1,895 / 1,911 / 1,940 |
| The long tail, from 90% in sync to the last | 182 | 801 | 555 |
| *Single requests, ms: median / p99* | | | |
| 1,000 moves | 99 / 205 | 94 / 145 | 37 / 62 |
| A small change, acknowledged | 46 / 233 | 34 / 196 | 17 / 278 |
| That change on the median broker | 45 / 143 | 37 / 106 | 19 / 151 |
| That change on the last broker | 367 / 644 | 494 / 890 | 199 / 699 |
| A produced record | 41 / 288 | 33 / 315 | 19 / 187 |
| *Brokers' processors until 90% are in sync, %* | | | |
| Computing | 30 | 26 | 37 |
| Sending, in the tunnels | 7 | 7 | 16 |
| Waiting for the disk | 3 | 3 | 1 |
| Idle | 31 | 33 | 29 |
| Taken by other guests of the host | 24 | 24 | 7 |
| The benchmark's pollers; the kernel and others | 3; 3 | 3; 4 | 4; 6 |
| Their disks' utilization | 53 | 52 | 14 |
| Their busiest threads, % of a core on a machine | Replication 62, compilers 57, replay 38 | Replication 63, replay 40, clients 29 | Compilers 29, replication 16, clients 7 |
| *The leader: computing / sending / idle; its controller thread, % of a core* | 26 / 13 / 46; 55 | 20 / 13 / 50; 51 | 28 / 10 / 53; 43 |
| *What a move waits for, ms: median / p99* | | | |
| Its request's turn | 1,299 / 2,394 | 1,172 / 2,338 | 392 / 946 |
| Its target to apply the start | 68 / 225 | 69 / 267 | 42 / 126 |
| The copy and the ISR change | 152 / 492 | 141 / 605 | 79 / 354 |
| *The machine that was slowest among the last ones, against the median one* | | | |
| Its moves | 164 against 148 | 160 against 149 | 85 against 83 |
| Its time taken by other guests, % | 64 against 21 | 51 against 21 | 62 against 3 |
| Its idle time, % | 7 against 31 | 6 against 36 | 2 against 41 |
| Its longest delay of a start, ms | 638 against 149 | 877 against 149 | 695 against 88 |

**The last ones were slower machines.** They had no more work, and had lost over half of their time to other guests.

## The limit

Round trips bound the job, since Java's admin client sends one request at a time. The least round trip between these machines averaged 2.5 ms at 300 brokers, and 7.1 ms at 1,008.

- A request needs two round trips through its broker, one for the commit, 1 ms for syncs, and 3 ms of the controller thread. That is 11.5 or 25 ms, 25 times.
- The last move then needs 8.5 round trips and two syncs: 1.5 through the tree, two for the copy, three for the ISR change and its commit, and two for the client's poll.
- Everything else can overlap that. A broker replays the 50,000 records in 80 ms at 1.6 us each, and receives 1.35 MB of metadata and at most 0.8 MB of records.

The median rebalance takes 5 times that limit at 300 brokers, and 4.7 times at 1,008, where the longer round trip raised the limit: a cluster with 4.5 ms took the same time, at 7 times its limit. The aim of twice the limit is missed.

## What stands in the way

| Obstacle | Measurement | What was tried, or is left |
|---|---|---|
| The 25 requests are sequential, and each takes 4 to 7 times its limit | They take 60 to 80% of a rebalance at 1,008 brokers. One takes 25 ms without any network delay, of which the controller thread has 10, the commit 4.6 and the client 4.5 | [Three designs](../decisions/delivery/rebalance-path.md) gained 10% on one machine, and a fourth would weaken a promise. Validation on several threads is not built |
| Admission was not what delayed them | With [pacing by the median broker](../decisions/controller/slow-broker-pacing.md), a request took 90 to 129 ms, against 67 to 99 on other machines without it, so that was undone. The leader lost a quarter of its time to other guests, and its thread was only 57% busy | We had read the idle brokers as a wait for admission. The request's phases were traced only on one machine |
| The slowest machine sets the last broker's p99 and the tail | Without a rebalance, that p99 is already 150 to 680 ms | Its work cannot be moved or repeated, since each broker needs the whole image. [Cheaper replay and thread priorities](../decisions/delivery/last-broker.md) are in. A broker that skips foreign partitions until a client asks is not built |
| Replay costs more in a large image | 170 to 220 ms of CPU for each broker at 1.2 million partitions, including the probes | [Prefetching](../decisions/delivery/packed-image.md#prefetching) gained a fifth, and four more designs little or nothing |
| Stock brokers pace a rebalance by the slowest of them | 12.0 s against stock's 10.0, at 6cdf6b87 | [Three designs](../decisions/controller/slow-broker-pacing.md#stock-brokers), on modelled brokers |
