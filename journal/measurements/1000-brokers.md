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
