# Pacing bulk writes, and the controller thread

## Problem

The headline is the delay of a small change during a burst of 50,000 records. The log is one queue and each of 300
brokers needs all of it, so a small change waits for every byte ahead of it: up to 6.5 MB, which is 0.4 s on loopback and
16 s at 1 Gbit/s. A faster controller makes that worse, because it appends the burst sooner.

## Roofline

A request is atomic, so one request of 1,000 reassignments (134 KB a broker) is the least that can be ahead of a probe,
and its completions (126 KB) follow it. That is 15 ms on loopback and 620 ms at 1 Gbit/s. Records are at their minimum size
without compression: more than a third of each is the `directories` array, which must accompany a changed replica list.

## Options

Each bulk request waits until the backlog, meaning the uncommitted bytes plus those that the typical broker lacks, is
within a window.

**A fixed window** (commit 22bbf1c). One run each on a shared machine at load 40 to 65, so only the order of magnitude counts.

| Window | Burst visible, ms | Probe propagation p99, ms | Leader CPU, s |
|---|---|---|---|
| 16 KiB | 722 | 67 | 3.3 |
| 128 KiB | 400 | 53 | 2.3 |
| 512 KiB | 504 | 159 | 1.6 |
| None | 1,731 | 1,561 | 2.2 |

A small window costs time and CPU: each request gets its own fan-out rounds, and each broker sends one AlterPartition per
request. But 128 KiB, the best value here, is another 315 ms of queue at 1 Gbit/s. No one value suits both links.

**A window from the measured drain rate** (`BulkPacer`, chosen). Each admitted request is a sample of bytes ahead of it
over time until delivered. The window is that rate times a target delay plus the lowest commit latency seen, so distant
voters do not throttle a burst. On a slow link it falls to 16 KiB by itself. Two runs each on a quiet machine, with the
voters on 7 cores and the log in memory:

| `towline.controller.bulk.delay.ms` | Burst visible, ms | Probe propagation p99, ms | Probe commit p99, ms | Leader CPU, s |
|---|---|---|---|---|
| 0 | 855, 773 | 45, 39 | 35, 21 | 2.3, 2.2 |
| 4 | 677, 722 | 28, 29 | 17, 18 | 2.0 |
| 8 | 877, 771 | 46, 41 | 23, 16 | 2.6, 2.1 |
| 15 | 722, 612 | 35, 41 | 18, 19 | 2.2, 1.9 |
| 30 | 660, 494 | 68, 56 | 42, 32 | 1.9, 1.5 |
| No pacing (100,000) | 499, 430 | 302, 543 | 129, 57 | 1.5, 1.4 |

By itself, pacing lowers the headline about tenfold and lengthens the burst by about 45%. Below 15 the probe gains nothing,
because one request and its completions are then the whole queue. The default was 15: in a later run 25 gave a probe commit
p99 of 47 ms, which missed its target. With controller links capped at 1 Gbit/s on six machines (one run, delay 8), probe propagation
p99 was 586 ms and the burst took 18.1 s, where the link alone needs 15.7 s.

**Transit time is not queueing** (807434c). The budget was the target plus the *lowest* commit latency, which is that of a tiny
batch. Everything else that a request needs counted against the target: its execution, the commit of 134 to 470 KB, the wait for
distant voters' next Fetch, and the 25 ms of one round of replies to 1,000 brokers. Once these exceed the target, the window falls to
one request at a time and the stages stop overlapping. Now each request adds its own time until commit. That time is capped at the
last such time without another request ahead, plus one round trip, because otherwise a slow disk would widen the window that
lengthens its queue. The target also grows with the broker count above 300. Two runs each, voters on 14 quiet cores:

| Pacer, target | Burst visible, ms | Probe propagation p99, ms | Probe commit p99, ms | Leader CPU, s |
|---|---|---|---|---|
| Before, 15 | 357, 274 | 41, 36 | 30, 20 | 2.2, 1.8 |
| After, 15 | 263, 256 | 45, 48 | 23, 31 | 1.9, 1.6 |
| After, **8** (the default) | 308, 283 | 33, 29 | 23, 19 | 2.0, 1.8 |
| After, 3 | 379, 344 | 26, 24 | 15, 15 | 2.3, 2.0 |

On loopback this is mostly a move along the same curve; the trade between the headline and CPU remains, because most of the CPU is
fan-out and its fixed cost is paid for each round. The gain is where the old window collapsed. By itself, allowing two round trips
took the burst with 30 ms between voters from 1,645 to 919 ms, and its headline from 138 to 150 ms (one run each, busy machine). With
1,000 brokers, both changes (a target of 50 ms in place of 15) took it from 1,003 to 758 ms, and the headline from 76 to 116 ms (one run each).

Rejected: no pacing while no small change has arrived for a while. It would speed up a bulk load, and give the first small change
the very delay that pacing is for. Also rejected: slicing a reassignment request on a slow link, where one request is the whole
delay. Stock commits it atomically, and so must Towline.

Not paced by this window: fencing, because moving leaders off a dead broker is the most urgent change there is; and AlterPartition below
1,000 partitions, because a broker has one request in flight and its next ISR change would wait behind the paced one.
The cost shows in the benchmark's catch-up phase with 1,000 brokers, where a flood of small AlterPartition requests leaves
the observers seconds behind. Pacing those by the whole backlog was rejected: an ISR shrink is what unblocks `acks=all`
producers, and a zone failure is exactly when the backlog is large. They got a window of their own later (controller-backlog-limit.md).

## The controller thread

The expectation was that bulk requests would have to be sliced on this thread, with decoding and encoding moved off it.
Only the second was needed: requests are decoded and responses encoded on the connections' event loops, and a request of
1,000 items takes 1 to 3 ms. `bench/controller-thread BROKERS PARTITIONS`, third round, shared machine:

| Shape | 300 brokers, 120,000 partitions: ns a record; longest step, ms | 1,000 brokers, 1.2 million partitions |
|---|---|---|
| Create topics of 30 partitions | 862; 1.5 | 1,132; 52 |
| Start 25,000 reassignments | 2,372; 3.1 | 5,633; 7.3 |
| Complete them, one request each | 3,717; 0.1 | 5,220; 0.1 |
| Fence a third of the brokers | 3,377; 6.5 | 3,234; 17 |
| Create 100,000 topics of one partition | 2,990; 7.9 | 2,661; 73 |
| Grow one topic to 100,000 partitions | 917; 9.6 | 775; 8.5 |
| Delete that topic (one record) | 48 ms | 52 ms |

A burst is thus 150 ms of this thread, overlapped with the fan-out. Its profile is flat: about 30% is the index from broker
to partitions, and the rest is spread over lookups in the image. The steps of 52 and 73 ms were not profiled; the same
requests take a few milliseconds otherwise, which points to garbage collection.

| Change | Gain by itself |
|---|---|
| Compare the cached configs by identity. `equals` on the record walked every topic's configs at each ISR change | 77% of the thread at saturation; 17,000 to 36,000 changes/s on a loaded machine |
| Resolve a topic's 38 configs once per request, not once per topic | 5,757 to 2,449 ns a record for tiny topics |
| Fence one broker per step, and end a poll after 1,000 records | Longest step in a zone failure: 178 to 5 ms; at 1.2 million partitions, 3,642 to 17 ms |

Two things were never paid for, so they have no measured gain. The leader publishes its pending image at commit and does not
replay its own records. A heartbeat that changes nothing is answered without a no-op, which would otherwise add 150
fan-out rounds a second.

## Creating partitions

Creating 120,000 partitions was only 1.6 times as fast as on stock. Pacing was the first suspect and was wrong: without it the time
was the same within noise (2,322 and 2,866 ms against 2,752 and 3,060, on a busy machine). The load is the first thing that the
voters do, and five JVMs were compiling on the cores that it needed. The first request took 300 ms and the last 45.

| Change | Gain by itself |
|---|---|
| The appending index (metadata-image.md), and standbys that retry their probe of a broker's listener after 1.3 s, not 80 ms. The benchmark's brokers never listen, so each standby made up to 1,800 refused connections during the load | Not separated: 3,037 to 2,139 ms, one run each, busy machine |
| `towline train` creates, moves and fences 24,000 partitions on brokers that are only registrations, so the cache has profiles of that code | 2,111 to 1,723 ms, medians of three, busy machine |

On a quiet machine it now takes 1,000 to 1,280 ms (seven runs), of which the controller thread works 90 ms. The rest is delivery: 14 MB
for each broker is 4.2 GB, and 1.4 s of CPU on four fan-out threads, beside 1.7 s of compilation. With 1.2 million partitions and
1,000 brokers it is 143 GB, and the four threads are 95% busy for the whole 13.6 s. Only fewer bytes (compression) or more threads
lower that.

## Operations that no workload covers

A throwaway client sent requests of 1,000 items, one at a time, to 3 voters with 30 simulated brokers. One run each, side by side on a
quiet machine, stock with 10 ms of linger; that linger is about 1 s of each stock figure. Milliseconds:

| 100,000 items | Stock | Towline | Ratio |
|---|---|---|---|
| Create topics of one partition | 6,723 | 2,413 | 2.8 |
| Set `retention.ms`; `min.insync.replicas` | 3,135; 3,120 | 940; 1,094 | 3.3; 2.9 |
| Reorder replicas | 2,424 | 622 | 3.9 |
| Preferred election of 50,000 listed partitions | 1,190 | 276 | 4.3 |
| The same for "all partitions", 50,000 of them | Refused | 192 | |
| Delete the topics | 2,171 | 807 | 2.7 |
| Set quotas; create ACLs | 2,253; 2,982 | 529; 874 | 4.3; 3.4 |
| One DeleteAcls of 100 filters among 100,000 ACLs | 1,290 to 1,690 | 14 to 19 | 90 |

Reading the code for these found four costs that followed the cluster and not the change:

- DeleteAcls copied all ACLs for each filter: 8 s for that request on a busy machine, with heartbeats waiting. It now makes one pass.
- A `ClearElrRecord` for one topic visited every partition with an ELR. It now visits the topic's.
- Each step of a periodic election listed all candidates again and skipped those that had failed. It now makes one pass.
- An election of all partitions was one step. Any operation can now continue in a further step, and this one takes 1,000 at a time.

Only the first was measured by itself. Inherited config values are now cached, and error messages are no longer formatted for valid
quotas and ACLs; neither was measured alone.

## Other shapes with the new pacer

One run each on a quiet machine, stock then Towline, in milliseconds. Except for `tenfold`, two benchmarks shared the machine, each
with voters on 10 cores and the generator on 6.

| Workload | Create the partitions | Burst visible | Probe propagation p99 | Leader CPU, s |
|---|---|---|---|---|
| `tenfold` | 21,902; 15,358 | 1,593; 822 | 1,116; 125 | 10.3; 5.4 |
| `huge-topic` | 3,810; 1,572 | 2,252; 484 | 1,314; 33 | 8.1; 2.3 |
| `tiny-topics` | 10,290; 2,448 | 1,528; 478 | 859; 65 | 6.1; 2.2 |
| `dense` | 1,895; 602 | 1,002; 167 | 545; 41 | 3.3; 0.6 |
| `round-trip-30ms` | 3,367; 2,437 | 1,283; 1,081 | 684; 126 | 5.2; 2.5 |

`tenfold` stays below three times stock, and its time is the fan-out's copying. With 30 ms between voters the burst took 674 ms on
a machine of its own with a target of 15 ms; whether the target or the shared machine explains the difference was not separated.
In `zone-failure`, new leaders were visible after 2,947 and 419 ms, and the probes' propagation p99 was 1,542 and 303 ms.

## The default after `sendfile`

A faster fan-out widens the window, and the queue moves to the commit: with a target of 8 ms a probe's commit took 16 ms at the
median. Runs of 16 bursts in this order, on a host whose other load varied:

| Target, ms | Propagation p99, ms | Commit p99, ms | Burst, median ms | Leader CPU, s |
|---|---|---|---|---|
| 8 | 55 | 47 | 249 | 1.46 |
| 4 | 38 | 34 | 279 | 1.73 |
| 8 | 61 | 60 | 269 | 1.64 |

Two more runs at 4 ms gave 52 and 31 ms, with 2.24 and 1.53 s. Four fan-out threads, other reply rates and a target of 2 ms were
no better, within noise that exceeded their effect. The default is 4 ms: the headline comes before the CPU time.

## Overlapping commit and delivery

With 30 ms between voters a burst was slower than on stock, and several other shapes gained less than twofold. A trace of the window
showed one cause: it stayed below one request, so a request was executed, committed and delivered, its completions were committed and
delivered, and only then did the next begin. That is two rounds of replies for each of 25 requests. On two cores the reply rate limits a
round to 45 ms, which predicts 2,250 ms; 2,182 were measured. The window had two faults:

- It was compared with the backlog of the 90th percentile, which stays at a whole request until a round is nearly over. No smaller
  window could start the next commit early. The **mean** backlog falls steadily during a round.
- It was sized from bytes over the whole time since admission. That is the throughput that the old window allowed, not the capacity, so a
  round longer than the target shrank it without end. It is now the **drain rate after the commit**, times the commit time plus the target.

The suspected limit of 1 MiB for a voter's Fetch was not the cause: without pacing, that burst took 525 ms, and 471 with 8 MB.

### Method

The host was shared, and two to three times slower than in docs/reference/performance.md, so only figures within one table compare. A throwaway
build switched variants between the bursts of one run, in random order. Policies were first compared in a
discrete-event model of the rounds, which reproduced the old pacer on two cores and at 1 Gbit/s. It has no contention for processors, and
was wrong by a factor of two for `hollowmere`. Its burst durations, with the propagation p99 in parentheses, in milliseconds:

| Policy, in the model | 30 ms between voters: first burst; second | Two cores | 1 Gbit/s | 25 creations of 4,000 partitions |
|---|---|---|---|---|
| Old | 1,733; 1,664 | 2,063 (49) | 19,750 (597) | 624 |
| Half a round trip more of target | 972; 632 | 2,025 (49) | 19,835 (598) | 630 |
| That, and a target of one round | 845; 440 | 1,066 (91) | 19,703 (597) | 629 |
| Half a round trip, and one request for each delivery time | 425; 391 | 1,142 (58) | 19,027 (**1,146**) | 349 |
| Half a round trip, and the mean backlog | 845; 389 | 1,604 (49) | 18,984 (603) | 340 |
| **The mean backlog and the drain rate** | 408; 366 | 1,550 (49) | 19,084 (611) | 342 |

### What each part gains

`hollowmere`, 10 bursts a row on 10 cores, then 12 a row on 14 cores:

| Variant | Visible, ms | Leader CPU, s | Commit p50; p99, ms | Propagation p50; p99, ms |
|---|---|---|---|---|
| Old | 858 | 4.1 | 10; 47 | 26; 74 |
| Old, with batches held open for 2 ms during a burst | 823 | 3.8 | 10; 51 | 24; 79 |
| New, with the *latest* commit time, target 1 ms | 531 | 2.4 | 25; 89 | 55; 143 |
| That, with the 2 ms | 511 | 2.2 | 30; 112 | 53; 154 |
| And no admission behind an overdue commit | 594 | 2.6 | 24; 85 | 49; 141 |
| 14 cores: old | 556 | 3.4 | 10; 50 | 24; 65 |
| Old, with the 2 ms | 587 | 3.6 | 9.2; 40 | 25; 71 |
| New, with the *lowest* recent commit time, target 0 | 464 | 3.0 | 9.2; 35 | 30; 93 |
| That, with the 2 ms | 487 | 2.9 | 11; 38 | 28; 63 |
| Half the window | 691 | 4.3 | 7.4; 33 | 21; 72 |
| Target 3 ms | 479 | 2.8 | 15; 65 | 34; 102 |

- **The latest commit time was a feedback loop.** Overlap slows the commit, which widened the window. The lowest of 16 is used.
- **The linger was rejected.** It wrote a quarter of the batches and saved 8% of the CPU in one run and nothing in the other. It did
  expose a released defect (metadata-compression.md).
- **The controller has little CPU to give.** Its thread is 10% of the leader in a burst, and the largest item, the partition indexes,
  1.5%. Sharing one image builder among operations could save about 1%, and was not built. Fewer rounds are what saves CPU, since each
  also costs 300 AlterPartition requests.
- **Slow rounds get a longer target**, a third of their excess over 10 ms, in place of the scaling by broker count. With 1,000 brokers
  (4 bursts each) the old pacer took 2,125 ms and 11.2 s of CPU at a propagation p99 of 133 ms; the new one 1,606, 8.0 and 99; and
  twice that addition 1,532, 7.4 and 160. On two cores the noise exceeded the effect: 3,281 ms before, and 2,724, 3,440 and 2,248 with
  none, one and two times the addition.

With 30 ms between voters the queue then moved to the commit. Seven bursts a row:

| Limit | Visible, ms | Commit p99, ms | Propagation p99, ms |
|---|---|---|---|
| None | 418 | 191 | 238 |
| **1 MiB uncommitted**, which is one voter's Fetch | 472 | 143 | 173 |
| 768 KiB; 512 KiB uncommitted | 514; 672 | 161; 163 | 186; 187 |
| A window of 1 MiB; 1,400 KiB | 566; 449 | 162; 189 | 206; 263 |

### Before and after

Commit f3cd81c, with a target of 0 and without that last limit. Milliseconds, with the range of three alternating runs where one is given:

| Workload | Burst visible | Propagation p99 | Create the partitions |
|---|---|---|---|
| `round-trip-30ms` | 1,655 (1,581–1,803) → 603 (558–707) | 136 (134–142) → 335 (325–343) | 3,010 (2,948–3,068) → 1,969 (1,846–1,992) |
| `hollowmere` | 945 (930–978) → 863 (834–991) | 75 (72–110) → 103 (79–104) | 2,161 (2,123–2,254) → 1,957 (1,430–2,045) |
| `mixed-towline-leader`, 6 bursts each | 1,518 → 1,224 | 86 → 99 | |
| `tiny-topics`, 6 bursts each | 1,136 → 855 | 81 → 79 | |
| 1 Gbit/s on separate machines, one run | 18,200 → 17,900 | 551 to 611 → 642 | |

`round-trip-30ms` at 77ad22d, which has that limit, beside tuned stock. Three alternating runs, with the logs on tmpfs:

| Figure | Stock | Towline | Ratio |
|---|---|---|---|
| Burst visible, ms | 1,981 (1,906–2,097) | 517 (513–523) | 3.8 |
| Propagation p99, ms | 1,066 (1,004–1,075) | 201 (192–243) | 5.3 |
| Commit p99, ms | 1,191 (1,178–1,241) | 173 (155–179) | 6.9 |
| Leader CPU, s | 8.2 (8.2–9.5) | 2.4 (2.2–2.4) | 3.5 |
| Create the partitions, ms | 4,052 (3,873–4,960) | 1,927 (1,852–2,005) | 2.1 |

The busy host slows stock more, since Towline mostly waits for round trips. Against stock's 1,223 ms on a quieter host the burst's ratio would be 2.4.

**The shared host misled about the target.** On an idle one, 0 made a `hollowmere` burst longer than before (359 and 397 ms against
324) at a better headline (32 and 44 ms against 53). observer-fan-out.md has the tuning on that host.

### Why creation gains less

It is not superlinear. Every broker receives every record, so `tenfold` moves 33 times the bytes, 143 GB, in 17 times the time: 8 GB/s
through loopback sockets. The overlap took it from 22.9 s (22.6–23.7) to 19.2 s (18.2–20.3) in three alternating runs.
At 120,000 partitions the JVMs are two seconds
old: on 16 cores, half of all samples were in the compilers, 11% in the fan-out, 9% in collections (two thirds of that in first touches
of memory) and 2% in the controller thread.

## Raising the delay

With 1,000 simulated brokers on loopback, a `towline.controller.bulk.delay.ms` of 40 and 256 MiB in flight shortened a burst from 590 to
410 ms, and raised the p99 of small changes from 70 to 190 ms.
