# Where a rebalance's time goes

## Questions

One machine starves 51 real brokers, and simulated brokers have no replicas, threads or heap. So these need separate machines:

1. At 1,000 brokers with enough processors, how long is each phase of a rebalance, what do the machines do meanwhile, and why are the last ones last?
2. How does that compare with 300 brokers that share the same machines equally, and an idle broker with one of about 20?
3. How long does a zone's power loss stall 1,000 brokers, and does its return complete?
4. On 300 machines, what are this release's ratios to stock in three alternating runs, with each kind of broker? How do a zone's silence and partition, and the power loss of all machines, end?
5. Does the fix of R-201 end the controller's saturation after a zone's loss? It did not show at 300 brokers, and simulated brokers confirm no leadership.

Ten brokers saturated a machine of 4 cores, and three did not. So the first three questions and the last get 168 machines of 8 cores, with six brokers each.
[release-0.4.0-at-scale.md](release-0.4.0-at-scale.md) has the method, every run, and the answers apart from the first.

## The table

A rebalance is 25,000 moves in 25 sequential requests, under 301 producers. `bench/time-table` joins the metadata log, each broker's arrival of each probe, and `bench/machine-sampler`'s samples.
"Applied" is up to one probe interval of 25 ms late. The columns for 1,008 brokers are the fastest and the slowest of one cluster's three rebalances; the log's dump had lost the first 28% of the slowest one's moves.

| | 1,008 brokers, fastest | 1,008 brokers, slowest | 300 brokers |
|---|---|---|---|
| Partitions; broker machines; commit | 1.2 million; 168 of 8 cores; 06c3cfa2 | The same | 120,000; 300 of 2 cores; 6cdf6b87 |
| **Duration, ms** | **2,663** | **8,104** | **1,914** |
| **The [limit](#the-limit), ms** | **420** | **420** | **320** |
| *Phases of a machine, ms: half / 90% / last* | | | |
| The leader has appended its moves' starts | 2,125 / 2,125 / 2,125 | 3,001 / 3,001 / 3,001 | 946 / 946 / 946 |
| It has applied every start | 2,212 / 2,249 / 2,471 | 3,168 / 3,214 / 7,175 | 985 / 1,006 / 1,606 |
| Its new replicas are in sync | 2,345 / 2,452 / 2,609 | 3,756 / 7,367 / 8,030 | 1,131 / 1,323 / 1,878 |
| It has applied every completion | 2,654 / 2,661 / 2,694 | 8,079 / 8,110 / 8,178 | 1,895 / 1,911 / 1,940 |
| The long tail, from 90% in sync to the last | 157 | 663 | 555 |
| *Single requests, ms: median / p99* | | | |
| 1,000 moves | 85 / 138 | 126 / 204 | 37 / 62 |
| A small change, acknowledged | 35 / 235 | 30 / 210 | 17 / 278 |
| That change on the median broker | 36 / 117 | 30 / 143 | 19 / 151 |
| That change on the last broker | 358 / 708 | 2,287 / 5,250 | 199 / 699 |
| A produced record | 20 / 201 | 24 / 374 | 19 / 187 |
| *Brokers' processors until 90% are in sync, %* | | | |
| Computing | 31 | 23 | 37 |
| Sending, in the tunnels | 8 | 6 | 16 |
| Waiting for the disk | 2 | 2 | 1 |
| Idle | 43 | 49 | 29 |
| Taken by other guests of the host | 10 | 14 | 7 |
| The benchmark's pollers; the kernel and others | 3; 3 | 3; 3 | 4; 6 |
| Their disks' utilization | 33 | 28 | 14 |
| Their busiest threads, % of a core on a machine | Replay 68, replication 57, clients 26 | Replication 43, replay 33, clients 27 | Compilers 29, replication 16, clients 7 |
| *The leader: computing / sending / idle; its controller thread, % of a core* | 24 / 16 / 51; 54 | 28 / 15 / 48; 58 | 28 / 10 / 53; 43 |
| *What a move waits for, ms: median / p99* | | | |
| Its request's turn | 929 / 2,125 | 1,822 / 3,001 | 392 / 946 |
| Its target to apply the start | 71 / 203 | 96 / 407 | 42 / 126 |
| The copy and the ISR change | 108 / 424 | 165 / 1,154 | 79 / 354 |
| *The machine that was slowest among the last ones, against the median one* | | | |
| Its moves | 149 against 148 | 99 against 106 | 85 against 83 |
| Its time taken by other guests, % | 54 against 6 | 61 against 8 | 62 against 3 |
| Its idle time, % | 6 against 47 | 6 against 54 | 2 against 41 |
| Its longest delay of a start, ms | 419 against 126 | 5,140 against 189 | 695 against 88 |

**The last ones were slower machines.** They had no more work, and had lost over half of their time to other guests. In the slowest rebalance, that machine's six brokers were also suspected, and 7,100 leaderships moved away and back.
A tenth of the machines finished with it, probably because it led some of their moves.

## The limit

Round trips bound the job, since Java's admin client sends one request at a time. The least round trip between these machines averaged 2.5 ms at 300 brokers, and 3.8 ms at 1,008.

- A request needs two round trips through its broker, one for the commit, 1 ms for syncs, and 3 ms of the controller thread. That is 11.5 or 15.4 ms, 25 times.
- The last move then needs 8.5 round trips and two syncs: 1.5 through the tree, two for the copy, three for the ISR change and its commit, and two for the client's poll.
- Everything else can overlap that. A broker replays the 50,000 records in 80 ms at 1.6 us each, and receives 1.35 MB of metadata and at most 0.8 MB of records.

The median rebalance takes 5 times that limit at 300 brokers, and 11 times at 1,008. The aim of twice the limit is missed.

## What stands in the way

| Obstacle | Measurement | What was tried, or is left |
|---|---|---|
| The slowest machine sets the last broker's p99 and the tail | Without a rebalance, that p99 is already 280 to 340 ms at 300 brokers, where the target needs 205 during one | Its work cannot be moved or repeated, since each broker needs the whole image. [Cheaper replay and thread priorities](../decisions/delivery/last-broker.md) are in. A broker that skips foreign partitions until a client asks is not built |
| At 1,008 brokers, the requests wait for admission | They take 80% of the fastest rebalance while the machines are 43% idle. With eight in flight, they took as long: 2,090 ms | The window follows the 90th percentile of the brokers' delay, and a tenth of the machines were starved. [The median now paces](../decisions/controller/slow-broker-pacing.md#towline-brokers) |
| At 300 brokers, a request takes three times its limit | 37 ms, and 33 to 38 with a window six times as large. The rebalances then took 2,329, 4,383 and 1,808 ms, with a last-broker p99 of up to 1,656 | So the window stays. [The request's trace](../decisions/delivery/rebalance-path.md) has 25 ms of processing |
| Replay costs more in a large image | 280 ms of CPU for each broker at 1.2 million partitions, against 96 at 120,000. Both include the probes | Its profile is flat, and mostly lookups in tries |
| The controller thread has a steady load at 1,008 brokers | In its profile, heartbeats have 38% and the failure detector's periodic check 20% | `ApplyDelays` sorts every heartbeat's delay, which is 13%. It now keeps a histogram |
| Small changes wait during a burst to stock brokers | With 1,000 simulated ones, their p99 [rose](release-0.4.0-one-machine.md) from 89 ms in 0.3.0 to 229. On 300 real ones, the median broker's p50 is 190 ms | [The controller thread was saturated](../decisions/controller/saturated-controller-thread.md), and that p99 is now below 0.3.0's. The real brokers' p50 was not measured again |
| Stock brokers pace a rebalance by the slowest of them | 12.0 s against stock's 10.0, and 11.5 s with compression, so the link is no longer the limit | [Ignoring the slowest](../decisions/delivery/busy-link.md) shortened it and raised the p99. [No design](../decisions/controller/slow-broker-pacing.md#stock-brokers) meets both targets in a model |
