# A zone's failure as one event

## Problem

With 999 brokers and 1.2 million partitions, a silent zone saturated the controller thread for good. Each suspect had a task that rescanned its 3,600
replicas four times a second, whether or not the last one had run. At most 4 of 331 brokers were fenced after 110 s, and another broker's failover took 14 to 34 s.

## Design

- `BrokerSweeps` handles one broker in one step, and several in two passes in topic order: leaders, then followers. Suspicion and fencing each have one instance,
  with at most two queued tasks. Brokers that fail during a pass share the next one, unless they are at most four.
- A fence still follows a scan of its broker's partitions in the same step, because a leader may have added the broker again, or a topic may have been created on it.
  A broker that is being fenced gets no lease.
- `PartitionChangeFeed` sees each operation's records. A partition is visited again only if it, its minimum ISR or the state of one of its brokers has changed.
- A pass waits while the median broker lacks 30,000 records, for at most 100 ms a step. Without that, another failover would be written at once but delivered after 28 MB.
  The bulk window's 90th percentile would wait for the silent zone itself.
- An election prefers the ISR member that responds best. It used to pass the leadership to a suspect, and the next scan moved it again.

| Rejected | Why |
|---|---|
| Only one queued task for each suspect | 333 scans of 3,600 scattered replicas take 1.4 s, so the thread would stay saturated |
| A task for each batch of failures | Suspicions arrive over five checks, so followers of the first would precede leaders of the last |
| The difference between images, instead of the records | It retains an old image, and its size has no bound in a step |
| Batching by the queue alone | Built first. With ten brokers in a rack, suspicions arrived one to four at a time, and 80% of the ISRs had changed before the last leader. The detector now marks brokers whose last heartbeats are within 300 ms |

## In process

`ZoneBenchmark 999 12000` has no network, and its clock advances by the thread's CPU time. The machine had a load of 30 to 200, which
lengthens cache misses. The first column is one run of b13a6871, and the second is the range of three runs.

| | Before | After |
|---|---|---|
| CPU time until all leaders have moved | 19.5 s | 1.6 to 2.9 s |
| CPU time for the other 800,000 partitions | Included | 1.7 to 3.4 s |
| Another broker's failover, halfway through the leaders | 15.8 s | 0.08 to 0.12 s |
| The thread while the zone is suspected | 99% | 1 to 2% |
| CPU time of the fences | Unfinished after 59 s | 1.4 to 2.3 s |
| CPU time of 1.2 million ISR expansions | Not reached | 12 to 14 s |
| Until the leaderships have returned, after that | Not reached | 19 s, in one run |
| Live heap, from 184 MiB | 320 MiB | 264 MiB |

A record in topic order costs 2 to 3 µs. An expansion costs 10, because a leader's partitions are scattered: three quarters of its samples are in lookups of tries and hash tables.
Its floor is therefore about 3 s, and needs several leaders' requests sorted together, which was not built.

## All brokers silent

The first build needed 645 MiB, and 31 s to elect after the return. Three changes brought that to 356 MiB and 16 s. They were not measured one by one.

- A leaderless partition without a live replica has no log comparison, and at most 100,000 have one. Their rescan visits at most 20,000 partitions a second.
- A fenced broker's first heartbeat no longer scans its partitions twice.
- Above 20,000 leaderless partitions, returning brokers share passes in topic order.

`IsrDepartures` became a primitive map for each topic in the first build.

The worst case is a power loss after which no broker can verify its disk. In one run with a heap of 1 GiB, its registrations wrote 3.6 million records in 35 s,
the comparisons took 38 s, and the live heap reached 461 MiB.

## With simulated brokers

Three controllers with 1 GiB, six real brokers and 993 simulated ones shared four cores. In one run, the zone's 1.2 million records took 20 s, with the controller thread at 13 to 49%:
the pacing followed the delivery to 660 brokers. The zone was fenced after 21 s. A broker that was killed 2 s into the silence lost its leaderships in 0.7 s, and one that was killed
after the return in 0.3 s. No operation waited longer than 0.35 s.

A second run, at 72d786c2, fenced the zone after 17 s, and the other failover took 0.4 s. All simulated brokers then went silent, and were fenced within 30 s without a change of the
leading controller. After their return it wrote 35,000 elections a second, and had not finished when the run ended 30 s later.

## On 300 real brokers

In one run with 120,000 partitions, 100 brokers and the leading controller lost power, and were started 40 s later. Every acknowledged record was read back.

| Seconds after the failure | Event |
|---|---|
| 0.7 | The next controller is active |
| 1.4 | All 100 brokers are suspected, after their leases |
| 1.5 to 2.3 | The successors take over the 40,000 leaderships |
| 2.6 to 3.8 | The fences, after the machines have begun to refuse connections |
| 3 to 5.5 | Most delayed records are acknowledged. The longest took 4.6 s, apart from six of 30 s |

The target of 2 s is missed, and is below the 2.3 s of the servers alone. The producers had the default `request.timeout.ms` of 30 s, so only a reset told them of a silent leader,
and the six records are probably requests that got none. Their backoffs of up to 1 s each probably explain the rest; no client was traced.

During the return the longest latency was 553 ms, against 4,189 on 0.3.0, and p99 over 3 s was at most 170 ms against a steady 75 to 100. All but 44 ISRs were full after 13 s.
Two to ten stayed incomplete afterwards, while single leaders kept out followers that they found slow. Each of three generators later had half a second with up to 730 ms.
Those were at different times, and one recurred without any fault, so they are probably the generators' own.

The run showed two faults. The controller took heartbeats for late during the first pass, and lengthened the timeout for silence to 1,352 ms; its own delays now count for no gap.
The fences took one step each, and now share steps. Neither change was measured there.

## Related changes

- Eight concurrent all-topics Metadata requests of 51 MB to a broker with 1 GiB now wait for each other, and took 0.9 to 3.6 s. Seven used to be closed.
- From 50,000 partitions, each node delays a due snapshot by up to 60 s. Jitter of the byte threshold would not help, since a zone writes 2.7 times that threshold in seconds. Its gain was not measured.
- Above 100 brokers, reads wait 1 ms for each further 20 to share a NoOp. One slow follower makes each of its leaders ask the controller every second.
