# The order and pace of a zone's records

## Problem

With 1,020 brokers and 1.2 million partitions, a zone's power loss with the leading controller stalled producers for up to 22.6 s. Each broker had 0.4 cores,
of which about 75% were busy before the fault. The producers had the default timeouts. These times are from the logs of that one run, at 9e8db52d.

| Seconds after the failure | Event |
|---|---|
| 0.5 | The followers suspect the leader |
| 0.6 | The next controller is active. All 680 brokers follow it within the next second |
| 1.4 | It suspects the zone, after the leases that its predecessor may have granted |
| 1.5 to 7.5 | The successors take over 400,000 leaderships, in topic order. The slowest brokers finish at 13 |
| 7 to 12 | 800,000 removals from ISRs follow at full speed. The median produce latency of *all* partitions is 2.4 to 2.8 s |
| 12 to 14 | The fences |
| 5 to 19 | Most delayed records are acknowledged |

So the quorum took 1.4 s, and the rest had three causes.

- **The pacing did not work behind relays.** It compared the log end with the median offset of the brokers that fetch from the leader, and there were none.
- **The 2,400 partitions with producers waited for 400,000 idle ones.**
- **The return was not paced either.** Requests with under 100 expansions counted as small changes, and brokers lagged by up to 290,000 records. Produce p99 was 2 to 4.7 s.

## Design

- A heartbeat response says that a pass over failed leaders is running. Each broker then names the followed partitions that recently had records and whose leader has not just responded.
  The controller visits those at once. It keeps no list, and the request is no evidence: it changes only the order of records that the pass would write anyway.
- The passes are paced by the delays in heartbeats. Elections follow the median broker. Removals follow the 90th percentile with a quarter of that backlog, so that brokers keep time for their clients.
  They have their own queue, since the passes of suspicion and of fencing used to alternate, and one's removals could precede the other's elections.
- While 10,000 partitions lack their preferred leader, every expansion that no write needs is paced like a reassignment's completion.
  A partition has one proposal at a time, so one that waited for a minute would block the removal of a stalled follower. Each leader therefore has at most its share of 20,000 such expansions pending.

| Option | Why not |
|---|---|
| A follower asks after its own timeout | A poll without records lasts up to 20 s, so sparse traffic would ask continuously |
| Brokers infer the event from the count of displaced leaders | A rebalance raises it too |
| The balancer's load samples give the order | A new controller has none |
| Fence first, and shrink the ISRs afterwards | A successor repeats the removals only for an unfenced broker |
| Sort several leaders' expansions by topic | Brokers returned over 60 s, and 20,000 records have fewer than two for each of 12,000 topics |
| Count the lease from the predecessor's last contact | It saves at most 0.5 s, in which the brokers must also find the new leader |

## Measured

Three controllers, six real brokers and 30 simulated ones shared four cores. The simulated ones had 1.2 million idle partitions, and the real ones 300 that were created last and got a record each second.
One rack and the leading controller were paused. The producer's request and connection timeouts were 1 s. The builds alternated, and every acknowledged record was read back.

| Seconds | Before | After |
|---|---|---|
| The next controller is active; it suspects the rack | 0.5; 1.1 | 0.5; 1.1 to 1.2 |
| The busy partitions have their leaders | 3.5, 3.9, 3.6 | 1.6, 1.5, 1.5 |
| Longest produce latency | 3.5, 4.7, 3.5 | 1.3, 2.1, 2.3 |

The latencies above 2 s fit a producer that refreshed its metadata at 1 s, just too early, and waited for a second timeout. The gain is that of the order: these brokers fetched from the leader, so the old pacing worked.

At 68b8ee27, 150 simulated brokers behind relays had 1.2 million partitions, and shared four cores with three controllers of 1 GiB. In one run with a silent rack and leader, the election took 0.6 s,
the first leader moved at 1.6 s and the last at 7.3 s, and the fences ended at 14 s. The return took 68 s and 2.0 million records, with no further election and no refused connection.
No controller had a full collection, or more than 550 MiB after any collection. The same with 1,000 brokers was not repeated after [Q-160](../../bugs/quorum/Q-160-isr-changes-starve-voters.md).

The cost of the pacing is a later fence, up to 45 s for 800,000 removals on overloaded brokers. Metadata responses list the failed brokers until then.

## What no server can shorten

A Java producer keeps a request on a silent connection for `request.timeout.ms`, 30 s by default. That explains the six sends of 30 s in [an earlier run](../../measurements/relays-at-300-brokers.md),
if their machines had acknowledged the bytes before they failed: only a retransmission gets a reset. It then refreshes its metadata once, and if that still names the
leader, it waits `socket.connection.setup.timeout.ms`, 10 s, for a new connection. Both are by reading; no client was traced.
