# Telling overload from a faulty machine

## Problem

The [first detector](silent-and-slow-brokers.md) knew only that a follower was slower than the others. It suspected 5 brokers in 20
minutes of rebalances, CPU contention and pauses, and 158 in 70 s on 300 overloaded brokers. That rebalance took 62 s, because its
moves waited for the suspects. Leaders cannot see why a follower is slow, so no threshold of theirs separates the cases.

## Options

| Option | Verdict |
|---|---|
| Longer waits | Not built. Busy loops last 10 s in the test, and a real fault must be handled in 5 |
| The broker decides alone, and stops its heartbeats | Was built for disks. The controller cannot bound it, and logs the wrong reason |
| **The broker reports its condition, and the controller decides** | Chosen. A reserved directory id in `offlineLogDirs` carries it. Stock and 0.1.0 ignore ids that are not registered; `ControllerDifferentialTest` sends one to stock |
| A limit on simultaneous suspects | Not built. It still suspects the first few of an overloaded cluster, again and again |
| **No slow suspicion while many brokers look slow** | Chosen: more than a tenth, at least 2 and at most 5, unless they share a rack. It lasts 15 s longer |

The cost is that a broker which is starved of CPU keeps its leaderships. Leaders still remove it from their ISRs. The earlier
journal's row "One stops for 100 of every 120 ms" therefore no longer applies; it was not repeated.

## Evidence of CPU contention

30 brokers of 2 cores at 59,500 records/s. Each figure is the sum, in a second, of a 25 ms timer's delays of at least 8 ms.

| Broker | Timer delay in ms | Steal time |
|---|---|---|
| Healthy | Median about 10, weakest machines 30 to 90 | Means of 1 to 11%; above 20% in 0.3% of the seconds |
| Limited disk, delayed or lossy link | 0 to 10 | |
| Beside two busy loops | Mostly 80 to 250 | |
| On an overloaded host, 55 to 89 ms to replicate against 10 | 113 at most | 30 to 50% |

We guessed that the timer alone would do, at a tenth of the time. It is marginal for busy loops, and the last row was suspected in the
first run. A thread that mostly sleeps is scheduled quickly. So `/proc/stat` counts too: under 5% idle, or over 22% stolen, in one second.
The timer stays for pauses and container limits, which that file does not show.

## Equally slow disks

With every disk at 50 operations/s for 22 s, the first build still made 5 suspicions. At this load the disks were saturated, and
produce latency had a median of 0.4 to 3 s and a p99 of up to 17 s. Three suspicions came during the limit, probably from the stall rule,
and two as it was lifted. A leader now finds no stall while its own disk and the typical follower both need over 60 ms, and no outlier
for 8 s afterwards. Slow links alone leave the stall rule on. The next run had none.

## Operators' requests

- The controller admits a slow suspect for which a reassignment waits, and removes it again afterwards. Leaders did so already, except
  for a reassignment that only removes replicas.
- An election of a suspect inside the ISR succeeded, and was undone 250 ms later. It is now refused. The benchmark's probe also ignored
  refusals, and waited for the new leader.
- Returning leaderships could undo an election of the preferred leader.

## Leases

A stock controller's response gave an unlimited lease, but a Towline successor suspected after 600 ms. A broker that was cut off across
that failover kept acknowledging `acks=1`.

| Option | Verdict |
|---|---|
| Short leases under stock controllers too | Not built: 17 times as many heartbeats for them |
| A successor suspects only brokers that it has heard from | Not built: a rack that fails with the controller would wait 9 s |
| **The same, only while a stock or 0.1.0 controller is registered** | Chosen. Such a lease now lasts three heartbeat intervals, and a reported condition proves that the broker has a short one |

One gap remains: the last stock leader is replaced, registers as Towline, and the quorum fails over again, all within those 6 s.
Different suspicion timeouts on the controllers have the same effect.

## Result

At 4646d00a, 30 minutes with 22 rebalances of 7,500 moves, 3,897 pauses and 614 periods of busy loops had no suspicion. Leaders called a follower
slow 1,409 times, brokers became CPU-bound 990 times, and the overload rule began 4 times. The rebalances grew from 2 to 58 s with the logs.
The run was stopped at 30 minutes, so its records were not read back. The gain of each rule alone was not measured.

At 05c28719, with every disk limited for 20 s, the metadata log grew only by its two no-op records a second.
3,000 `cluster` seeds at the first of these builds drew 1,648 slow disks, 1,590 slow links and 1,119 flapping machines, and none failed.

## Late heartbeats

These rules guarded only the suspicion of slow brokers. 81 starved brokers were suspected as silent 148 to 189 times, with up to 704,000 records.

| Option | Verdict |
|---|---|
| No suspicion of a broker that reports CPU contention | Not built. A busy cluster always has such brokers, and the survivors of a zone's failure all are |
| No suspicion while heartbeats are late in several racks | Not built. One short network fault would restore the 9 s wait for 15 s |
| **A timeout of four times the longest recent gap, while the fault limit is reached outside the worst rack** | Chosen. A gap counts once it has ended, since only that proves the broker alive. A CPU-bound broker's open gap counts too, for the start of an overload. The controller's own pauses do not count |

30 brokers with 6,000 partitions shared one core with 12 busy loops for 40 s, which delayed records by up to 59 s. Each column is one run, and every acknowledged record was read back.

| | 0.3.0 | With this rule |
|---|---|---|
| Suspicions | 10 | 0 |
| Metadata records during and after the overload | 15,433 | 500 |
| Until the ISRs were full; until the leaders were the preferred ones | 15 s; 20 s | 9 s; none had moved |

An overload that begins with a stall of over 600 ms, on fewer than half of the brokers and before any reports contention, still gets those brokers suspected.
The fault limit now grows to 2% of a large cluster, where six slow machines are normal.
[A later entry](zone-return.md#overload) adds two rules for CPU contention.
