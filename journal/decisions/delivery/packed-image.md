# Partitions are packed, and a broker indexes only its own

## Problem

Every broker replays every record, although under 1% concern it. On 1,020 real brokers with 1.2 million partitions, replay's time was cache misses in the tries,
and a second walk over all changed partitions found the broker's own. On 306 brokers, nearly every last broker had a young collection of 30 to 184 ms in the rebalance.
A partition was four objects, and a change copied a trie path, all of which survived a collection.

## Floor

A record of a move has about 130 bytes. Decompressing it takes about 130 ns, and parsing and merging it about 100 ns. It touches three cache lines that no layout can share with
its neighbors: the topic's entry, the partition and the new version. With overlapped misses those add about 100 ns. So the floor is about 0.33 µs, or 17 ms for 25,000 moves.

## Options

| Option | Verdict |
|---|---|
| Packed leaves of 32 partitions, copied on write | Not built: 1.5 KB for each change, all of which survives |
| One packed array for each partition, in the same trie | Not built: the path copy and its misses remain |
| Undecoded changes, merged when a partition is read | Not built: clients' Metadata requests and every snapshot pay the same work later, and a zone's return needs a bound |
| One mutable store for the cluster, with versions | Not built: the controller's discarded batches and aborted transactions would each copy 40 MB |
| **One append-only buffer for each topic, of which an image owns a prefix** | Chosen. A branch copies one topic. Images stay immutable values, so no reader changed |

## Measured

`ImageBenchmark` has no broker's view, so a separate loop replayed 250,000 random changes of 1.2 million partitions, in uncompressed batches of 250, after 150,000 for warm-up.
The figures are CPU time for each record in ns, for changes that replace a replica / change an ISR. The machine was shared. Each is the median of three alternating runs, which differed by up to 30%.

| Build | Replay | Finding the broker's changes | Collection pauses | Bytes allocated | Image, MB |
|---|---|---|---|---|---|
| Objects | 2,974 / 2,097 | 1,250 / 1,047 | 472 / 244 | 967 / 657 | 180 |
| Packed, with the broker's own index (1401b9f8) | 2,648 / 1,995 | 58 / 40 | 164 / 48 | 884 / 618 | 33 |
| That, merged without decoding | 1,452 / 1,112 | 49 / 26 | 80 / 76 | 617 / 355 | 54 |

Packing alone was expected to halve replay's time, and did not: decoding the previous state and encoding the next cost what the tries and indexes had.

Six real brokers with 3,600 replicas each ran beside 999 registered ones, with 1.2 million partitions, producers and 40 config changes a second. Three ran each build, side by side on four cores.
The figures are CPU time in ms over the 4 s that contain 25,000 moves, for the second and third rebalance. Each comparison is one cluster.

| Comparison | Replay thread (30 without moves) | Applying thread (25 without) | Young pauses | Live heap; resident size, MB |
|---|---|---|---|---|
| Objects → packed, with the broker's own index | 194, 174 → 144, 142 | 127, 106 → 45, 38 | 41 to 103 → 16 to 42 | 228; 759 → 81; 523 |
| Packed → merged without decoding | 140, 138 → 124, 114 | Unchanged | 13 to 19 | 84; 508 → 101; 559 |

The second step dropped the flags that omitted empty lists, which simplifies the merge and costs 20 MB. With `-Xmx256m` such a broker had no full collection and a resident size of 423 MB.

**The result is over four times the floor.** Half of it is still in the two loops that look up the topic and touch the partition: a topic is five objects deep, and the loops overlap fewer misses than expected.
A flat table of topics would remove about four misses of eight. It was not built, since replay is now a tenth of a broker's CPU time in a rebalance, behind the fetches and the compilers.

## Costs

Every read decodes a `Partition`, which allocates about 150 bytes. That is 7% of the controller thread's time in a rebalance. The health scan of changed topics spent half of its time on it,
and now checks the packed form.
A Metadata response no longer shares the image's arrays, so it reserves 160 bytes for a partition instead of 112.
A broker scans all partitions to list those of another broker or of a condition. It does so only for a record that clears all ELRs. The limit on the metadata's size still uses the former, larger estimate.

## Other work that left the rebalance

None of these was timed by itself. The sizes are from profiles of 306 and 1,020 real brokers.

| Change | What it removes from each broker |
|---|---|
| A large snapshot waits for 10 s without a burst, up to eight times its threshold | 211 of 306 brokers wrote 15 MB during or between rebalances. At 1.2 million partitions one takes 150 to 200 ms |
| Deleted logs' files are removed after 2 s without a deletion, or after 20 s, or at once on a disk that is low on space | 40 ms in 2.5 rebalances. The renames still happen at once, since a crash would otherwise leave strays |
| A moved replica's deletion is logged at DEBUG | 14 ms, and a wake-up for each line |
| One reused context decompresses small zstd batches | 20 ms of replay's 290 in a zone's return |
| The training run moves partitions with data | A first rebalance loaded 11 classes and lambdas of the catch-up path from outside the start-up cache, and now none |
| A change within a leader epoch ends no poll of an ISR member | Two of a move's 12.7 fetches, by reading; `IdleTrafficTest` counts them |

## JVM options

The compilers take 250 to 650 ms in each of a broker's first rebalances, at a low priority. Six real brokers ran beside 300 registered ones, three with each setting. The figures are a broker's whole CPU time in ms, default → option, in one cluster each.

| Option | First rebalance | Later ones | Why |
|---|---|---|---|
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 1,650 → 1,906 | 1,220 → 1,292; 1,390 → 1,212 | Deoptimization was the wrong guess: C2 only had more to compile |
| Ten times the C2 thresholds | 1,958 → 1,810 | 1,080 → 1,224; 1,236 → 1,214 | C2's time halved, and the threads that requests wait for took 15 to 35% longer |
| C1 only | 1,842 → 1,428 | 1,235 → 1,292 | The same exchange of low-priority time for high-priority time |

A pre-touched heap of 320 MB with `UseTransparentHugePages` took 1,966, 1,072 and 890 ms against 2,219, 1,200 and 997, beside 999 registered brokers. It is no default: that is one cluster,
it needs a heap of fixed size, and with a growing heap it [lengthened the pauses](../platform/jvm-options.md#huge-pages).

## Fetches that remain

A completed move raises the leader epoch, as on stock. Each follower then interrupts its poll, sends its new epoch, and is told the unchanged high watermark 500 ms later.
Sending the new position as the interrupt would save a round trip, but a session takes each request as proof that the previous response was applied.
Omitting the high watermark needs the follower to state its own, and that field already has another meaning between Towline brokers.

## 18 brokers on one machine

Three clusters of each build ran alternately, with three rebalances of 3,000 moves each, and shorter pauses than the baseline's. The later build includes other changes than these.
The machine's processors waited for its host for 34 to 585 s in a run, and the results follow that wait more than the build. So they show no gain, and miss the targets of 94 and 490 ms. No record was missing.

| Build | Last broker's p99, ms: median (range) | Duration, ms |
|---|---|---|
| 9e8db52d | 324 (97 to 521) | 1,003 (504 to 1,575) |
| 86d529a0 | 226 (100 to 447) | 938 (380 to 1,715) |

## Prefetching

`bench/replay 1008 12000` replays compressed batches into one broker's image of 1.2 million partitions. The figures are CPU time for each record in ns: the median of the second and third round in three runs on an idle machine,
whose ranges are up to 60% wide. The last three rows ran in alternation with the first three, not beside them. Each row from the third on changes the second alone.

| Build | Moves' starts | Their completions, scattered | A zone's loss, in topic order | Its return, scattered |
|---|---|---|---|---|
| Before | 1,217 | 1,357 | 432 | 1,078 |
| **Slot hints in buckets, and one loop for each level of references** (chosen) | 1,100 | 1,093 | 437 | 837 |
| That, with varints that do not branch on their length | 1,209 | 1,119 | 508 | 880 |
| That, with the directory ids in one array of longs | 1,218 | 1,202 | 422 | 899 |
| That, with a compaction in one pass | 1,180 | 1,138 | 457 | 866 |
| That, with buffers of twice the live size instead of 1.5 times | 1,246 | 1,124 | 395 | 800 |

A sixth of the topics had shared a hint, and each mispredicted check ended the overlap of the misses. The larger buffers gain 4 to 10% in a zone's records for a third more heap in the partitions, so they are not kept.
A record allocates 320 to 630 bytes, and adds under 20 ns of pauses. So the collector is no obstacle. Before the change, the lookups had 35% of the time, the merge 21%, compactions 13% and decompression 8%.

The same loops now precede each scan of a broker's or a condition's index. In `bench/controller-thread 1008 1200000`, the restart of a zone fell from 199 to 135 us a record (medians of 18 and 9 rounds; ranges 129 to 289 and 102 to 263). The other shapes did not change beyond their noise.

A real broker among 1,002 registered ones needed 2.5 us a record in its second rebalance, on a busy machine. The listeners had 18% of that, and the decoded records 8%. The floor of 0.33 us is still missed threefold in scattered order.
