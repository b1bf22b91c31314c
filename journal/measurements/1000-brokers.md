# 1,020 real brokers

## Questions

One machine with 32 cores starves 51 real brokers, and cannot hold 1,000 images of 1.2 million partitions. Simulated brokers have no replicas, fetchers or heap. So these need separate machines:

1. Do 1,000 real brokers with 1.2 million partitions start, take records and rebalance at all, and what do they cost when idle?
2. Which of a rebalance's costs grow from 300 to 1,000 brokers on the same machines?
3. Where do the 60 ms of a bulk request and the last second of a rebalance go?
4. How long does a zone's power loss stall producers at that size, and its return?

The smallest cluster with the memory for that has ten brokers on each of 102 machines with 4 cores and 16 GiB.

## Method

Five controllers of 4 cores, and 102 broker machines in three zones. The generator is that of [release 0.3.0's run](release-0.3.0-at-scale.md): 25,000 moves in requests of 1,000, 300 producers at
50 records/s, and 40 probes a second. Each broker is polled on its own machine every 10 ms, and the reassignments every 50 ms. Brokers have `-Xmx1200m`. Traffic passes through user-space tunnels that use the
machines' cores, and steal time was 2 to 6% on the median machine and up to 56% on the worst. As a floor for the last broker, the generator also sends a datagram to each machine ten times a second.
Stock did not run. Every acknowledged record was read back, and no send failed.

## At 9e8db52d

| ms | Duration | Acknowledged, p99 | Median broker, p99 | Last broker, p99 | Last datagram, p99 | Produce p99 |
|---|---|---|---|---|---|---|
| 306 brokers, 3 on each machine: steady | | 36 | 32 | 141 | 52 | 63 |
| Four rebalances | 2,809, 11,744, 2,196, 2,215 | 114 to 163 | 61 to 113 | 339 to 920 | 35 to 67 | 302 to 1,039 |
| 1,020 brokers, 10 on each: steady | | 73 | 46 | 487 | 43 | 322 |
| Four rebalances | 15,281, 14,454, 14,810, 16,194 | 380 to 907 | 234 to 557 | 4,272 to 5,598 | 44 to 74 | 1,219 to 1,878 |

The 1,020 brokers started in 20 s. The creation of 1.2 million partitions was acknowledged after 91 s, and each had 10 KB after 59 s more. A broker's resident size was 0.8 GB.

**The brokers' processors are the limit.** Their machines were 75% busy without a rebalance: an idle broker used 7.5% of a core, and 19% under the probes, polls and producers. A profiler accounts for only half of
that, and the rest is probably the cost of waking threads on these virtual machines. A rebalance added about 1 s of CPU time to each broker, so ten brokers with one spare core need over 10 s. The leader was under half busy.

| Thread of a broker, ms in 30 s with 1.5 rebalances | | Largest parts |
|---|---|---|
| Replication and timers | 708 | Comparing the followers' latencies every 25 ms, 161; recounting the producers' memory, 89 |
| Compilers | 534 | |
| Clients | 496 | The benchmark's polls, 243 |
| Replay | 382 | Cache misses in the topic table |
| Raft, and its disk thread | 435 | Sending fetches |
| Applying images | 191 | Finding the changed partitions again, 104 |
| Metrics | 156 | Collecting all samples to learn the MBeans' names, 104 |

The stall of 9 s recurred at 306 brokers. One move waited for a target on the machine with 55% steal time, which was not suspected.

**A zone's power loss**, with the leader, stalled producers for up to 22.6 s. The election took 0.5 s, suspicion began after 1.4 s, and fencing lasted over 7 s. After the restart, the first broker was unfenced in 28 s, and
a third of the partitions were still under-replicated after 107 s, when the run ended. All machines were saturated meanwhile, and produce p99 was 2 to 4.7 s.

## Questions for a second run

1. What do the packed image, the batched completions and the thread priorities gain on real machines, at 300 and at 1,000 brokers? Priorities matter only on a saturated machine with a tunnel.
2. How do 1,000 brokers compare with 300 that share machines equally, and an idle broker with one of 21?
3. Does the new order of a zone's records shorten the stall, and does its return complete?
4. Do 300 brokers take 2 million records a second from 40,000 producers through a rebalance? One machine has neither the descriptors nor the disks.

## At e97e05fc

This was another cluster of the same layout, and **a much noisier one**: steal time was 5 to 8% on the median machine, 34 to 44% at the 90th percentile, and 19 to 43% on the leader. Its figures do not compare with the first
cluster's. It lacks the fix of [Q-161](../bugs/replication/Q-161-refused-suspect-delays-moves.md).

| 306 brokers, ms | Duration | Acknowledged, p99 | Median broker, p99 | Last broker, p99 | Last datagram, p99 | Produce p99 |
|---|---|---|---|---|---|---|
| Steady | | 95 | 76 | 185 | 72 | 295 |
| Four rebalances | 4,718, 4,260, 4,313, 3,592 | 118 to 276 | 85 to 237 | 356, 387, 427, 565 | 65 to 109 | 240, 240, 283, 1,986 |
| Their half of the machines with [thread priorities](../decisions/delivery/last-broker.md#thread-priorities) | | | | 335, 303, 226, 293 | | |

No rebalance stalled, and every acknowledged record was read back. A rebalance added 530 ms of CPU time for each broker to its machine, against 1,084 in the first cluster. That is a difference from a steady rate
which was sampled for 7 s, so it is rough. It had about 200 batches of which 170 were probes, against 290 of which 100 were.

**The duration was longer than in the first cluster, and a regression is not excluded.** The machines were less busy than there, 55% against 67%. A rebalance's first request, which waits for no backlog, took 91 to 358 ms against 27 to 87.
That points at the starved leader and generator.

**Ten brokers on each of these machines saturated them, and gave no figure.** Of 300 brokers on 30 machines, all 25 requests were acknowledged after 9 to 12 s, but moves on the slowest machines took up to 40 s more. With 1,020,
creation was acknowledged after 75 s, the first records were not all written after 130 s, and a run of two rebalances did not end within 110 s. No acknowledged record was missing there. The check of the 300 lacked
10,304 records of one generator, because the script erased the brokers while it was still reading, so that run is unverified. Under this overload the controller suspected brokers 60 times, leaders shrank over 58,000 ISRs,
and brokers left a relay over 48,000 times. A run at 1,000 needs at most five brokers on such a machine.

### A zone of 306 brokers

The zone with the leader lost power, another broker was killed 4 s later and started after 6 s more, and the zone was started after 27 s. A third of the producers had default timeouts, and the others 1 s.
No send failed, and all 1,511,440 acknowledged records were read back.

| Figure | Result |
|---|---|
| Longest produce latency before the second failure | 3.1 s with default timeouts, 2.8 s with short ones |
| The other broker's fence | 0.28 s after its kill. Its partitions then had one replica, so their producers waited for its return, up to 9.2 s |
| Produce p99 in windows of 3 s | 93 to 175 ms before. During the return 108 to 265 ms, and 1,788 ms in one window of the producers with short timeouts |
| Start until 99% of the ISRs are full | 13 s. From 16 s on, 14 to 38 partitions lacked a follower, as about 50 did before the failure |
| Start until 99% of the leaders are the preferred ones | 38 s |

### 2 million records a second

The same 306 brokers then took 40,000 producers from eight `bench/data-load` generators, on 122,400 further partitions. Each producer had two partitions, and sent 50 records of 200 bytes once a second on average.
Over 45 s they wrote 2.02 million records a second, and a rebalance of 25,000 moves in that time took 7.5 s. All 106 million acknowledged records were read back.

Produce p99 was 370 ms on one generators' machine, and 6 to 16 s on the other three. Their medians were 31 ms to 1.6 s, so those machines' tunnels were probably saturated. In an earlier attempt,
two machines had a p99 of 245 ms, and the command that was to start the rebalance did not get through the third's tunnel in time.
