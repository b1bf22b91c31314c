# Release 0.4.0 on one machine

Each section ran on a new AMD EPYC virtual machine with 32 cores, 128 GiB and one ext4 disk, which ran nothing else unless stated. Its host had other guests.
Systems alternated. Times are in milliseconds, and every run is listed in its order. Semicolons separate clusters.

## 1,000 simulated stock brokers, beside earlier releases

The external generator from which `bench/quorum-load` derives, with its `tenfold.properties` and `phases=warmup,burst`. Five voters had cores 0-13, and the generator 14-31.
A run has five bursts. All passed the log checks without an election or a fenced broker.

| Figure | 0df05e5 | 3a880973 | 794c41ff |
|---|---|---|---|
| Burst, median | 1,039; 1,069; 1,050 | 526; 621; 523 | **734; 741; 808** |
| Probe propagation, p50 | 23; 24; 23 | 26; 29; 37 | **107; 104; 110** |
| Probe propagation, p99 | 43; 48; 45 | 56; 114; 89 | **229; 222; 238** |
| Probe commit, p99 | 20; 22; 20 | 32; 39; 48 | **221; 223; 242** |
| The leader's CPU seconds for a burst | 6.1; 5.9; 6.0 | 4.0; 4.6; 4.4 | 4.6; 5.1; 5.3 |
| Create 1.2 million partitions | 17,925; 15,730; 16,644 | 10,349; 9,440; 8,874 | 8,251; 8,012; 13,258 |

**This is a regression, and it was not bisected.** The commit latency rose as much as the propagation, so probes wait before they commit.

## The three scale failures at full size

[The command for 100 brokers](scale-failures-with-relays.md) without its three size keys, at 794c41ff: 300 simulated Towline brokers and 120,000 partitions.
The two modes ran once, at the same time, on 16 cores each. Both passed the log checks.

| | `auto` | `direct` |
|---|---|---|
| S1, 50,000 records: elections; duration | 0; 1,872 | 0; 1,796 |
| S2, a follower paused for 8 s: elections; longest commit gap | 0; 56 | 0; 35 |
| S3, a broker 3 million records behind: used a snapshot; caught up after | **No**; 339 | **No**; 313 |
| The probes' commit p99 meanwhile | 14 | 8 |

**S3 requires a snapshot, and the generator counted no snapshot bytes.** The likely cause is that no snapshot existed yet: from 50,000 partitions, a node defers its snapshot by up to 60 s,
and the broker returns as soon as the records are written. That is not confirmed: a run with `catch_up.concurrency=400`, which writes them more slowly, had not finished at its timeout of 135 s.

## 18 real brokers, beside stock and 0.3.0

The external generator from which `bench/fleet` derives: 3 controllers, 3,600 partitions, 30 producers, and three rebalances of 3,000 moves. It polls the duration every 250 ms.
A rebalance on Towline has 16 to 58 probes, so its p99 is one of the slowest two. Every acknowledged record was read back.

| Figure | Stock | 3a880973 | 06c3cfa2 |
|---|---|---|---|
| Last broker, p99 | 6,000, 2,682, 1,959; 5,865, 2,711, 2,400; 4,411, 2,116, 1,929 | 816, 131, 178; 550, 222, 103; 656, 184, 107 | 188, 137, 131; 136, 80, 101; 115, 128, 142 |
| Duration | 9,365, 4,420, 3,749; 9,043, 3,738, 3,840; 6,763, 3,711, 3,106 | 1,455, 684, 434; 1,165, 776, 476; 1,390, 668, 413 | 739, 518, 418; 792, 421, 456; 637, 749, 412 |
| Produce p99 | 6,038, 2,604, 2,310; 5,088, 2,736, 2,343; 4,584, 2,511, 2,488 | 489, 230, 227; 520, 272, 143; 547, 258, 208 | 194, 143, 139; 110, 203, 127; 141, 139, 150 |

The medians give 20x and 7.4x, and miss the targets of 30x and 8x. The gain over 0.3.0 is mostly in a cluster's first rebalance. No profile was taken.

## The cost of plug-ins and of the balancer

`bench/fleet bench/workloads/fleet-local.properties OUT systems=towline`. f5580f83 is the commit before the plug-ins, so the comparison includes every later change too.
The last column adds `towline.controller.set.towline.balance.enable.at.bootstrap=false`. A cluster's three rebalances are sorted here.

| Figure | f5580f83 | 98af0de2 | That without the balancer |
|---|---|---|---|
| Duration | 352, 424, 488; 310, 400, 593; 410, 472, 605 | 437, 611, 669; 388, 478, 555; 383, 462, 566 | 384, 435, 691; 394, 481, 546; 394, 421, 598 |
| Last broker, p99 | 72, 92, 103; 45, 67, 162; 69, 120, 158 | 165, 224, 245; 71, 83, 84; 85, 109, 135 | 101, 135, 161; 53, 58, 74; 80, 127, 127 |
| Acknowledged, p99 | 83, 87, 127; 27, 65, 144; 32, 63, 67 | 76, 85, 165; 43, 76, 127; 95, 108, 192 | 70, 71, 235; 41, 55, 65; 55, 69, 73 |
| Produce p99 | 127, 236, 247; 144, 147, 211; 108, 210, 218 | 209, 237, 267; 138, 139, 204; 107, 115, 150 | 84, 151, 209; 197, 214, 236; 139, 194, 216 |
| Steady: last broker, p99 | 18; 17; 18 | 19; 18; 19 | 19; 18; 19 |

The median durations are 424, 478 and 435, each within the others' ranges. These runs cannot resolve a difference of 5% or 10%.

For small writes, `data-small` ran with `producer.counts=400 warmup.seconds=17 idle.seconds=30` and one controller. The three builds ran at the same time on one disk, with ten cores
each and two for a broker, and changed cores in each round. The host was contended in the second round. The tiered drains below ran during the idle time.

| Figure | 3a880973 | f5580f83 | 3162b251 |
|---|---|---|---|
| CPU µs for a record | 130; 140; 140 | 140; 142; 151 | 137; 143; 154 |
| Produce p99 | 26; 127; 30 | 29; 123; 35 | 33; 116; 27 |
| Idle CPU, % of a core | 2.11; 2.49; 2.23 | 2.18; 2.16; 2.36 | 2.29; 2.32; 2.37 |
| Idle resident MiB | 410; 420; 411 | 405; 432; 412 | 407; 441; 410 |

The plug-ins cost nothing measurable. A record costs 2 to 10% more CPU than in 0.3.0, as it did before them.

`bench/security OUT 3` at 06c3cfa2, sorted:

| Figure | Stock | Towline | Stock with plug-ins | Towline with plug-ins |
|---|---|---|---|---|
| 5,000 logins | 1,111; 1,179; 1,210 | 930; 1,010; 1,090 | 1,161; 1,216; 1,247 | 837; 838; 1,149 |
| The next 5,000 | 645; 740; 746 | 413; 439; 481 | 639; 662; 694 | 434; 449; 528 |
| Create a topic | 33.0; 33.4; 34.5 | 7.0; 7.6; 8.6 | 33.6; 33.6; 36.2 | 11.4; 11.8; 12.8 |
| A serial write, µs | 345; 373; 398 | 2,106; 2,121; 2,121 | 410; 427; 430 | 2,124; 2,125; 2,134 |

## Share groups and streams groups

The first run is at 5e445bc5. The others are at 98af0de2 on another machine, where both benchmarks ran at the same time and used 7 cores on average.
Stock drained 3 million records in 14 to 21 s, and Towline 12 million in about 5 s.

| Figure | Stock | Towline |
|---|---|---|
| 64 share consumers, records/s | 144,328; 208,230; 189,989 | 2,276,465; 2,531,931; 2,412,781 |
| Broker CPU µs for a record | 20.2; 18.0; 21.0 | 1.54; 1.21; 1.42 |
| Streams: start, s | 6.00; 6.01; 6.03 | 4.03; 4.02; 4.02 |
| Join, s | 6.75; 6.76; 6.75 | 3.82; 3.83; 3.81 |
| Leave, s | 3.40; 3.37; 3.39 | 3.15; 3.39; 3.20 |

## The data path

At 50995602. The writes are `bench/data-load` with `step.seconds=30`, and `partition.skew=2` for large batches, on cores 0-17 and the disk. At the same time, the other rows ran on cores 18-31 and tmpfs,
with an external client that verifies no record. Heaps were 1.5 GiB, pre-touched. Stock had 2 replica fetchers, 3 network and 4 I/O threads, auto-tuned socket buffers, and fetches of 4 and 16 MiB.

| Figure | Stock | Towline |
|---|---|---|
| One partition, MiB/s | 19.5; 25.5; 23.5 | 51.2; 44.8; 46.3 |
| Large batches, MiB/s | 338; 424; 373 | 229; 195; 203 |
| Their CPU ms/MiB | 27.6; 18.1; 16.6 | 8.0; 10.1; 9.9 |
| Their produce p99 | 477; 519; 1,203 | 533; 685; 667 |
| Cached reads for 26 to 34 s, MB/s | 4,424; 5,688; 5,067 | 2,538; 2,462; 2,546 |
| Their CPU ms/MB | 0.51; 0.45; 0.50 | 0.74; 0.79; 0.78 |
| With TLS for 41 to 47 s, MB/s | 1,663; 1,362; 1,451 | 1,614; 1,436; 1,428 |
| Their CPU ms/MB | 1.71; 2.14; 1.99 | 1.29; 1.49; 1.54 |
| Compaction of 24 million records with 500,000 keys, for 9 to 27 s, MB/s | 142; 110; 119 | 327; 268; 309 |
| OffsetFetch for 0.4 s, p50 µs | 644; 501; 563 | 933; 1,348; 1,074 |
| ListOffsets | 1,292; 999; 1,676 | 1,802; 2,495; 2,317 |
| ListGroups | 2,769; 1,693; 2,135 | 5,891; 7,731; 8,407 |
| Metadata | 464; 334; 366 | 154; 211; 153 |

- **Large batches are at the disk's limit.** One direct writer averaged 599 MiB/s over 20 GiB, just before the last run, whose three replicas wrote 608. Stock's rate needs 1,120 if synced.
  [direct-writes.md](../decisions/storage/direct-writes.md) and [shared-flushes.md](../decisions/storage/shared-flushes.md) have the designs.
- **Cached reads.** In a profile of 2,059 samples, `sendfile` took 56%, and verification 27%: `pread` 18%, the checksum 5% and `mincore` 4%. That is about 0.23 ms/MB, which explains most of the
  CPU gap. The rate is below the floor of 0.7x in [reads-from-segments.md](../decisions/storage/reads-from-segments.md), which has the designs.
- **Not run again:** 16 KB batches on 1,000 partitions, last at 835318dd; moves, where 30 s of data with three replicas exceed the disk's 79 GB; and compaction of 50 million keys.
  The dense broker's 50,000 connections exceed the limit of 20,000 descriptors.

## Tiered storage

At 3162b251, with `bench/tiered`. The release refuses tiered topics by default, for reasons other than speed.

| Figure | Runs |
|---|---|
| `catch-up 4`, MiB/s | 1,515; 1,502; 1,529 |
| `catch-up-stock 4 remote.log.reader.threads=32` | 441; 327; 411 |
| Towline's produce p99: quiet, meanwhile | 3.5, 5.6; 3.3, 5.8; 3.4, 5.5 |
| `drain 8`, s: unthrottled, throttled | 1.21, 1.28; 1.32, 1.23; 1.00, 1.57 |
| `drain-untiered 8` | 17.5, 29.9; 21.1, 30.1; 21.9, 29.8 |
