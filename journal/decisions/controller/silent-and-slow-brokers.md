# Silent and slow brokers

## Problem

One paused broker made producers wait 7 to 9 s, for its session to expire. One disk limited to 50 operations a second raised the
cluster's produce p99 from 47 ms to between 400 and 3,600 ms, for as long as it lasted.
[slow-brokers.md](../../../docs/operations/slow-brokers.md) has the resulting rules, the setup and the current figures.
Later entries change how [overload](overload-and-suspicion.md) and a [return](../replication/broker-return.md) are handled.

## Evidence

| Option | Verdict |
|---|---|
| Missing metadata long polls | Not built. An idle poll lasts 500 ms, so with a margin for 150 ms pauses the election would start at 800 ms. A poll also cannot refuse a lease |
| Heartbeats every 120 ms | Chosen. The response's `throttleTimeMs` sets the interval, so there is one setting, and a stock controller, which answers 0, gets no more heartbeats. It costs 2,500 requests a second at 300 brokers; that cost was not measured alone |
| A broker judges only its own disk | Misses links and processors. Kept for a leader that follows nothing |
| The time from a Fetch response to the next request | Not built. A follower that has no partition left on a leader would look stalled |
| The time from an append to each replica's sync, one sample at a time for each partition | Chosen. It is what a producer waits for, and the ISR changes that result already reach the controller |

A slow leader hands over by lengthening its heartbeat interval, which is harmless under any controller. `wantFence` would have fenced
a live broker after a failover to an older one. The price is that the controller's log says "no heartbeat".

Suspicions are not in the metadata log: only a config record could hold them, and it would outlive a rollback to stock.
`towline status` reads them with a DescribeConfigs request for one key.

## Fixed or adaptive timeouts, shrinking or waiting

6 brokers on one 32-core machine, 1,200 records/s, three alternating runs; faults by SIGSTOP. The machine's load average was between
22 and 308, so only large differences mean anything. *Waiting* sets both keys to 0. *Fixed* does too, and sets
`broker.session.timeout.ms=600`, `broker.heartbeat.interval.ms=120` and `replica.lag.time.max.ms=300`. Times in ms.

| | Adaptive | Fixed | Waiting | Stock brokers, Towline controller | Stock |
|---|---|---|---|---|---|
| No fault: p99 | 744, 175, 81 | 1888, 325, 84 | 476, 53, 32 | 2077, 815, 20 | 1525, 1473, 23 |
| One paused: until a new leader acknowledges | 765, 956, 695 | 720, 6774, 629 | 8857, 9005, 8284 | 8781, 8455, 9296 | 9303, 10668, 9176 |
| Longest latency where it was assigned as a follower | 1031, 1189, 920 | 1058, 1213, 1257 | 9636, 9428, 9021 | 9834, 8970, 9884 | 10920, 11109, 9827 |
| One stops for 100 of every 120 ms: p99 after 5 s | 63, 88, 53 | 336, 210, 113 | 119, 113, 111 | 3184, 787, 137 | 3197, 2860, 168 |
| All stop for 100 to 300 ms and run for 20: partition changes in 8 s | 681, 979, 457 | 6018, 3079, 4378 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| The same: p99 | 6957, 7305, 4656 | 8259, 7883, 8007 | 7848, 3091, 1015 | 8518, 8004, 4410 | 7206, 7994, 3823 |

Fixed timeouts are as fast for a silent broker, do nothing for a slow one, and change six times as much when all are starved.
Waiting is best in that last case, where the adaptive rules still changed hundreds of ISRs or leaders. Adaptive is the default, since
one bad machine is the common case. Its other cost is a round trip for each acknowledgement while the ISR has its minimum size.

**Shrinking only after the survivors know the high watermark** was planned and is not needed. Without the removal, a successor needs
the third replica's Fetch to advance the high watermark. With it, the successor needs that replica's readmission, which is immediate
below the minimum ISR. `SlowFollowerTest.servesAcknowledgedRecordsIfTheLeaderFailsJustAfterARemoval` runs this.

**Stock brokers** get nothing. Moving their leaderships could lose `acks=1` records. Removing a silent follower is safe but useless:
a stock leader's high watermark waits for an unfenced replica outside the ISR until `replica.lag.time.max.ms`.

## What failed on 30 machines

| Build | Observation | Cause and change | After |
|---|---|---|---|
| First prototype | A silent rack: longest latency 9,744 | Probably a leader that kept a slow follower out, while the silent one had never fetched in the new epoch and so had no sample. Such a member no longer counts | 5,602 |
| 4d68836 | The same: 5,602 | The metadata log showed a slow follower's removal just after the rack stopped. Its delay had also raised the stall timeout. A member that has waited 300 ms no longer counts (d8e2966) | 3,896; 3,955; 3,830 |
| d8e2966 | All disks at 50 operations/s for 35 s: dozens of suspicions and 120,000 partition changes | We assumed that equal limits give equal latencies, as in the scripted test. Saturated disks differed by 3 to 5 times, and each handover slowed the others. Added the factors 5 and 20 and the 60 ms limit (9e4708d) | No follower was called slow during the limit; one suspicion just after it was lifted |
| d8e2966 | Each rebalance of 7,500 moves: 2 to 6 suspicions | The weakest machines took 200 ms against 20 for two seconds. The controller's 1 s wait filtered nothing, because leaders remember slowness for 6 s. It now waits longer after a burst (9e4708d) | 5 in 20 minutes |
| 9e4708d | Those rebalances took 2 to 16 s | Probably because leaders kept slow replicas out, for which moves wait. Those now join (8c4a327) | Not measured |

Of those five suspicions, four hit one machine with about 17% of CPU steal, which replicated in 60 to 110 ms against 5 to 13.
Two came as the 12 s after a burst ended, one of them on another machine, so that period is too short for the weakest machines.

The first prototype, on a cut-off broker: 495 as a follower, 792 until a new leader. Killed racks in the two earlier builds: 733 and 822.

For 80 s of each early run, every latency was 200 to 4,000 ms. It began and ended at different times on the two generators, without TCP
retransmissions, and went away with a fixed, pre-touched generator heap. Figures from those periods are discarded, and so is a stock run at
20,000 records/s, whose p99 without a fault was 600 ms. The samples of one Towline run were lost, apart from its longest latency.

## Floors

| Fault | Floor with the default timeouts |
|---|---|
| Silent follower | 300 ms, up to 25 ms until the check, and one commit |
| Silent leader | 480 to 600 ms, up to 30 ms, and one commit. A client adds up to its `request.timeout.ms` |
| Silent rack with the controller | 500 to 600 ms for the quorum's election, then one lease; a new leader acknowledged after 1.4 to 1.8 s. The rest clusters by producer, which suggests repeated 1 s timeouts on silent brokers that Metadata still lists |
| Killed rack | All ten brokers were fenced within 210 ms. The rest was not profiled |
