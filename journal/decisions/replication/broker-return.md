# A broker's or a rack's return

## Problem

Produce p99 should stay within twice its healthy value, 55 to 76 ms, while a machine returns. It did for one broker, but not for a rack.
A killed broker also got its leaderships back only in the periodic election, all at once.
The setup is that of [slow-brokers.md](../../../docs/operations/slow-brokers.md#measurements). Each figure is the highest p99 over 5 s, in ms.

| Design | Killed rack | Paused rack, with waiting moves |
|---|---|---|
| Rejoin as soon as caught up | 272, and 208 at the periodic election | 602 |
| A probation of 0.5 to 10 s until the follower is fast, then 50 rejoins a second for each leader. A CPU-bound broker gets 16 leaderships a second | 149 | 896, discarded: most moves probably began only then, because the admin client had kept sending to a paused broker |
| **Also, a fetch session reviews replicas outside the ISR every 200 ms**, instead of at each request | 172; 137 | 353; 288; 212 |

We expected the last change to free the leaders, whose median CPU use was 88 to 94% during a paced return. It stayed at 85 to 94%, so its own gain is not shown.
The cost of pacing is about 15 s more with two in-sync replicas, and moves that end 12 s later.

Both rack cases still miss. In the first 4 s few replicas rejoin, and p99 is already at its highest: the returning brokers copy their backlog at
full speed from leaders that carry 1.5 times their usual load, and a restarted JVM is compiling. A limit on that copying is the next design; it was not built.
Its floor is the p99 during the outage, 73 to 96 ms.

## The other missed rows

| Fault | Longest latency | Floor | The rest |
|---|---|---|---|
| Killed rack | 635 to 1,068; 20 times lower than stock would be 685 | All ten brokers are fenced after 120 to 190 ms, and the last successor leads after 250 to 340 ms | Probably the Java producer's backoff of 100, 200 and 400 ms, whose third retry comes at 700 ms, on generators that are then 95% busy. Holding a Metadata response until the fence was not built |
| Silent rack and controller in a rebalance | 5.5 to 10.9 s; 5 times lower would be 5.9 | The suspicion comes after 1.1 to 1.2 s, and successors lead after about 1.5 s | That exceeds the producers' 1 s timeout, and brokers and generators then stay near saturation for 3 s. At a third of this load it took 3.9 s. The worst records of two runs ended within about 1 s of the fence, which is unexplained |

## The final runs

A ramp gave Towline a p99 of 51 to 68 ms from 10,000 to 57,000 records/s, and 102 at 84,000. Its brokers were then 71% busy and the
generators 83%. Batches grow with the load, so the brokers' own limit is higher, and was not found. Stock's p99 was 540 to 820 ms from 11,000 to 60,000.

- Run 1 used 4646d00a, and one set of machines for both systems. Runs 2 and 3 used 05c28719, with Towline and stock at the same time on
  different machines, so they did not alternate.
- Run 3 had no controller faults, disk stall or flapping, and stock's had no slow faults. Towline's silent brokers came while its JVMs were still
  warming up, and its faults were shorter. Stock's followed each other without recovery.
- Stock's run 1 has no config probes, which stopped when stock applied outdated changes after the partition. Its paused rack, 31,745 ms, had no
  rebalance and is left out. The leaders' figures of its run 2 were deleted by mistake.
- In Towline's run 2, the latencies show that the loss began about 5 s late. Its p99 counts from then; by the schedule it was 189.
- Two of the ten figures for a faulty controller exceed twice the healthy value. For 135, the cluster was still warming up, and had 484 just before.
  For 167, the handover had ended 4 s before the slow probes.
- Power loss was modelled by dropping all routes and then killing the process, which keeps the page cache.
- Every acknowledged record of Towline's runs 1 and 2 was read back. Run 3 was stopped when four of its six generators had finished that.
- 40 s after a killed rack's restart, one or two of its 4,000 leaderships had not returned.

## Refilling the ISRs, and the stall after a restart

ISRs were full 19 s after a paused rack had resumed, against stock's 1.5 s. Three waits added up: the suspicion outlived the fence by 4 s, the one wait that spanned
the pause made the follower slow for 6 s, and the rest went at 50 a second. On 300 brokers, a zone's return also stalled producers for 4.2 s.

12 brokers ran on four cores of a contended machine, at 600 records/s over 4,800 partitions. Each row is one run, and times count from the return.

| Design | Paused: ISRs full | Killed: from the last unfencing until the ISRs are full | Killed: longest latency |
|---|---|---|---|
| 0.3.0 | 19.1 s | 24.5 s | 1.2 s |
| A fence ends a first suspicion | 19.7 s | 19.9 s | 0.6 s |
| Also no pacing, and a wait of over 8 s is no sample (7a3dd3b1) | 4.5 s | 20.2 s | 6.0 s |

The last run showed a cause of such stalls. The restarted brokers joined every idle ISR at once, and so got leaderships. Their first records then took 300 to 600 ms, and leaders
removed them from 2,800 ISRs, but they kept getting 16 leaderships a second, because a CPU-bound broker is not suspected. Membership of one ISR does not show that a broker can lead.
That this also caused the stall on 300 brokers is an inference.

A leadership now returns only to a broker that has applied the metadata of 0.5 s ago, has joined no ISR for 0.5 s, and has left none for 3 s. The next runs had half of the
partitions and of the load, and gave the returning rack two cores of its own. The steady p99 over one second was 20 to 50 ms.

| Design | Paused: ISRs full; longest latency | Killed: ISRs full, as above; longest latency |
|---|---|---|
| Stock 4.4.0 | 3.4 s; 3,323 ms | Not run |
| 0.3.0 | 21.3 s; 3,875 ms | 5.3 s; 1,139 ms |
| That rule, without pacing (9323289c) | 2.3 s; 422 ms | 2.2 s; 366 ms |
| **That rule, and a restarted follower is paced until it has been fast for 2.5 s** | 1.5 s; 396 ms | 3.7 s; 251 ms |

The two last rows have the same code for a pause, so their difference there is noise. While the leaderships returned, the p99 was 37 to 84 ms in all but one second.
It was 120 to 390 ms in the three or four seconds in which the rack copied its backlog and joined, so the target of twice the steady p99 is still missed there.
The leaderships are back 14 s after the ISRs, since the contended machine made every broker CPU-bound.
