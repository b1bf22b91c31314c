# A zone's loss and return at 1,008 brokers

## Problem

On release 0.4.0, a zone's leaderships took 25 s to move, and no return had completed ([Q-643](../../bugs/quorum/Q-643-zone-loss-at-scale.md)).
A [run at 4f091752](../../measurements/zone-loss-at-1008-brokers.md), before the changes below, showed neither. Its leaderships had moved after about 5 s, and all 1.2 million records took 14 s.
The return then added only 45,000 ISR members a second, with the controller thread at 92%. That thread limited both phases, and the brokers were half idle.

## The limit

| For 1.2 million records, by `ZoneBenchmark 999 12000` | Loss | Return |
|---|---|---|
| The log, before compression | 52 MB | 55 MB |
| One broker's replay | 0.4 s | 0.8 to 1.3 s |
| The controller thread, before | 4.4 to 4.9 s | 9.8 to 10.4 s |
| The controller thread, after | 3.8 to 4.4 s | 4.2 to 4.6 s |

The virtual machines needed about twice as long. A record in topic order costs 3 µs, with a flat profile, so that is the floor of one thread. The rest of an expansion is cache misses.

## The cost of an expansion

Four processes ran at once, three times, on a machine with a load of 100 to 200. The first two rows have 40 proposals in a request, and the others 20, as a leader does.

| Design | Controller thread, s | Replay, s |
|---|---|---|
| Each leader proposes in the order of its followers' fetches, modelled as random | 9.8, 10.4, 10.0 | 1.2, 1.3, 1.3 |
| Only the common order | 7.3, 7.0, 7.2 | 0.9, 0.9, 0.9 |
| Only fewer lookups | 7.6, 7.4, 6.5 | 1.1, 1.0, 1.0 |
| **Both** | 5.3, 5.1, 4.8 | 0.8, 0.8, 0.8 |

- **The common order.** A leader without capacity queues a rejoin in `RejoinQueue`, by topic id. All leaders then work on the same few hundred topics. The order exists only while there is a backlog, which is when it is needed.
  A queued follower's session also stops polling twice a second, which was 1,344 fetches a second for each returning broker by calculation.
- **Fewer lookups.** A relay's lane tells the controller that a request has only expansions that can wait, so it no longer looks each partition up twice. That was 16% of the thread on real brokers.
  Topic configs are cached by slot (9%), and a large suspect is scanned less often (13%). These were not timed one by one.

A request's partitions are also prefetched together. In three later runs, that took the ordered case from 5.4 to 5.6 s down to 4.2 to 4.6, and the random one from 7.1 to 8.0 s down to 5.3 to 5.9.

A queued rejoin uses a position that may be seconds old. It needs the follower's broker epoch, and is dropped at any change of the partition. The conditions of a proposal are checked again when it leaves the queue.

| Rejected by reasoning | Why |
|---|---|
| The controller sorts several leaders' requests | 13,000 pending proposals have one for each topic, unless the leaders already share an order |
| The queue gives a follower's next fetch the right to propose | One more round trip for each partition, and capacity that a dead follower would hold |
| A cursor that wraps around | The leaders' cursors would drift apart while the first brokers return. Sorting refused partitions last prevents starvation too |
| Twice as many pending proposals | With 20, a real leader added 367 members a second, which is 245,000 for 672 leaders |
| A slow follower joins idle ISRs | The leaders' proposals are the evidence for a suspect's readmission |

## Changes from reading

Each has a test in process that fails without it. None of these limited the run above.

| Fault | Change |
|---|---|
| A backlog of 5,000 records limited the removals to 36,000 a second at a delay of 200 ms, even on idle brokers | The backlog may be what the brokers have applied in 500 ms |
| With a zone silent, a quarter of the survivors being late stopped all suspicions, and 20 late ones multiplied the zone's timeout | A rack of at least ten brokers, nine in ten of them silent, counts as failed and not as unresponsive |
| A suspect needed most leaders' proposals within 3 s, while 333 suspects shared each leader's 20 | A proposal counts for 3 s for each suspect, up to 64 s |
| Live leaders with sparse records looked silent, and came first in a follower's requests for a failover | A leader that has responded since the first notice is alive |
| The periodic check inspected every broker about eight times, and its scans could take 78% of the thread | One pass selects the brokers with evidence, and a check scans about 3,000 replicas. This has no test of its own |

**Wrong guess:** that pacing and lapsed leases explained the 25 s. The run showed neither, and the cause of that figure remains unknown.

## Overload

45 brokers with 9,000 new partitions shared eight cores. Single brokers stopped for about 1 s, before enough heartbeats were late to lengthen the timeout. CPU contention had by then been reported by a third to half of the others.
So an eighth of the brokers reporting it now raises the timeout to 1.8 s. Three alternating runs had 1, 1 and 2 suspicions before, and 0, 1 and 0 after. The remaining one preceded most reports.

36 brokers on one core with 12 busy loops had one suspicion after 32 s, of a broker whose stall exceeded four times every other gap. With ten brokers both late and CPU-bound, such a broker is now left to its session.
A run of 45 brokers without the rule had no suspicion, so only the test in process shows its gain. In both runs the ISRs were full 1 s after the overload, and every acknowledged record was read back.
With the controllers on that core too, the quorum kept changing its leader, and those runs were abandoned.

The cost is that a silent broker of a busy cluster is replaced after 1.8 s, or after 9 s in a starved one. Lengthening the timeout after every burst of new replicas would cover the first stall, but was rejected:
it would delay each failover during a rebalance.

## Stalls that no server can shorten

Both were traced on 18 brokers, with a paused rack and `request.timeout.ms=1000`. Either can explain the 12.5 s at 300 brokers, which was not run again.

- **A second failure.** A broker of another rack was killed after 2 s, and started 4 s later. Its partitions lacked their minimum ISR, and their writes resumed 1 s after its start.
- **A producer whose leaders are all in the rack.** The Java client prefers a node that it is connecting to for a Metadata request, and it always reconnects to one of its leaders. Its log shows no request to a live broker.
  Ten of ten such producers waited 7 to 13 s in a pause of 12 s, and the other 20 under 0.8 s. With `metadata.recovery.rebootstrap.trigger.ms=2000` they waited 1.4 to 9 s in a pause of 15 s.

## The last ISRs

In the run above, 440 ISRs stayed incomplete for a minute without a suspect. The brokers of two starved machines synced a record in 60 to 330 ms against a typical 5, so about 70 leaders kept them out, as designed.
Most joined within seconds once those leaders found them fast.
