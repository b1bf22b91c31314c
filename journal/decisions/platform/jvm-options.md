# JVM options: footprint, restart and pauses

## Problem

With default options the first full run had a leader RSS of 1,426 MiB, for about 100 MiB of live data, and a restart took
2.6 s on a busy machine. The targets are 600 MiB and a third of stock's 3.6 s. After a kill, 127 ms passed from the first suspicion
to an active controller, on code that had never run in those processes.

## Heap size

| Options (busy machine, one run each) | RSS of the five voters, MiB |
|---|---|
| Defaults | 735 to 1,426 |
| Young generation of 128 MiB, `GCTimeRatio=4` | 483 to 549, and 1,621 on the leader |
| Young generation of 128 MiB, `G1ExpandByPercentOfAvailable=0` | 404 to 542 |

A wrong guess: that `GCTimeRatio` would stop the growth. The leader's heap grew by a fifth every few collections while they
took about 4% of the time, because G1 scales its threshold down, as far as 1%, when the heap is far below its maximum. With the
expansion step at its minimum, the heap follows the live data instead. A small `-Xmx` would be simpler, but the same options
must hold 1.2 million partitions, where they ran without a full collection.

## The heap that doubled

Those options held only for short runs: the leader had 1,503 MiB after 35 minutes of saturation. Direct buffers and the in-memory
tail were the suspects, and both were innocent. Native memory tracking showed a heap of 228, 296, 400 and 768 MiB after successive
marking cycles, for 90 MiB of live data throughout. G1 starts marking when the old generation nearly fills the *current* heap, and
at the end of marking it enlarges the heap until `MinHeapFreeRatio` is free, counting the garbage that it has not yet collected. So
each cycle multiplies the heap by about 0.85 / (1 - 0.55), up to the limit of 16 GiB.

No pair of flags fixes this. With a marking threshold above 1 - `MinHeapFreeRatio` the heap grows without bound, and with one below
it, the live data alone exceeds the threshold and marking never stops. The threshold has to follow the live data, so
`MarkingTrigger` sets it: it requests a concurrent cycle when the old generation has grown by a third since its last low point.

Leader after 20 to 40 s of saturation, 8 bursts and 300 snapshot downloads, one run each on 16 busy cores:

| Change, cumulative | Heap, MiB | RSS, MiB | Marking cycles |
|---|---|---|---|
| None | 776 | 1,008 | 5 |
| The trigger at a growth of one half, `MinHeapFreeRatio` 40 | 280 | 635 | 42: G1's own threshold fired after every fourth collection |
| G1's threshold fixed at 75% | 356 | 644, with four direct arenas | 8 |
| A growth of one third, `G1ReservePercent` 2 | 312 | 593 | 7 |

Netty's pool gives each thread an arena with a zeroed 4 MiB chunk. Four arenas cut direct memory from 75 to 31 MiB. With 1.2
million partitions (480 MiB live) the leader has 1,303 MiB and no full collection.

## Collector

On a quiet machine, 7 cores, log in memory, one or two runs each. The cache had been recorded with G1.

| | G1 | ZGC | Generational Shenandoah |
|---|---|---|---|
| Steady commit p50; p99, ms | 2.4; 10.4 | 1.7; 5.5 | 2.0; 7.1 |
| Burst: visible; probe propagation p99, ms | 771 to 877; 41 to 46 | 784; 45 | 906; 39 |
| Burst: leader CPU, s | 2.1 to 2.6 | 2.3 | 2.7 |
| Leader RSS, MiB | 495 | 554 | 964 |
| Restart until loaded, ms | 990 | 1,611 | 1,209 |

G1 stays the default: it meets both the footprint and the restart target, and brokers share these options. ZGC has the better
commit tail and is documented as an option.

## Restart

Milliseconds from process start until a 15 MB snapshot is loaded, three alternating runs on a busy machine:

| | Time | CPU |
|---|---|---|
| No cache, no parser | 2,968; 2,132; 2,569 | 7,170; 5,790; 5,730 |
| Ahead-of-time cache, with picocli | 2,086; 2,122; 1,810 | 5,370; 5,090; 4,870 |
| Ahead-of-time cache, no parser | 1,670; 1,706; 1,611 | 3,780; 4,290; 3,720 |

picocli's class files are too old for the cache, and building its model was 39% of the main thread's samples. `towline server
FILE` without options now skips it.

The cache comes from `towline train`, a cluster inside one JVM that goes through an election and a restart. Recording it at the
first start or during `format` was rejected: a node would spawn a second JVM that nobody asked for, and write into its
installation. A stale cache would silently run old classes, so its name is a checksum of the JDK release and Towline's JAR files.

## Pauses and the suspicion timeout

With the machine at 1.2 to 2.5 times its cores in load, collections took 17 ms at the median and 143 ms at worst at
`hollowmere` size, and 198 ms at worst with 1.2 million partitions. Such a pause, on top of the 100 ms between
idle responses, exceeds a 200 ms suspicion timeout. At 500 ms ([fast-failover.md](../quorum/fast-failover.md)) followers suspected a live
leader in two runs: the one with no limit on observer bytes in flight, and one with 1.2 million partitions whose observers had
fallen out of the in-memory tail. The second cost an election; it had no collector log, so its cause is unknown. A shorter timeout would also gain little, because an
observer cannot suspect a leader before its own 500 ms long poll ends.

## Cold code on real brokers

In the first rebalance of a process, a slow broker of 3 cores spent 1.1 s compiling and 0.9 s in Towline's threads. 99 brokers on
separate machines, consecutive rebalances of one cluster each; the builds differ slightly:

| Options | Duration, s | Probe on the last broker, p99, ms |
|---|---|---|
| Before | 2.33; 1.69; 1.43; 1.48 | 171; 117; 121; 137 |
| C1 only | 1.63; 1.86; 1.59 | 131; 117; 111 |
| ZGC | 1.93; 1.70; 1.69; 1.39 | 187; 112; 116; 111 |
| Compiler threads at nice 19, young generation of 32 MiB | 1.59; 1.36; 1.38; 1.27 | 112; 100; 140; 153 |

Young collections pause for 15 to 60 ms, once or twice in a rebalance, so ZGC was expected to lower the tail. It did not. The launcher now
sets the compiler threads to nice 10, at which they still advance on a saturated machine. That value and the young generation
were not measured alone.

## Huge pages

98 brokers on separate virtual machines, one cluster each. The pause is the mean of each node's longest one.

| Options | Pause, ms | Duration, s | Probe on the last broker, p99, ms |
|---|---|---|---|
| `UseTransparentHugePages`, four clusters that ended before their probes were saved | 51 to 57 | | |
| Without it | 30 | 1.96; 1.57; 1.58 | 177; 156; 139 |
| Also without `PerfDisableSharedMem` and native trimming | 28 | | |
| A pre-touched young generation of 1 GiB, so no collection | 0 | 1.98; 1.59; 1.60 | 152; 118; 149 |

The flag is gone. A collection copies into regions that were never touched, and a fault on a 2 MiB page is slow in a virtual machine. Collections are
not the limit: without any, the p99 falls by a tenth, for seven times the memory. `PerfDisableSharedMem` stays because it keeps a stalled disk out of
safepoints, and the heap and trimming options for the footprint above. None of them speeds up a rebalance.
