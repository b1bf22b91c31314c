# The last of 300 brokers

## Problem

On 300 brokers with 2 cores each, the median broker showed a small change within 60 ms (p99) during a rebalance, and the last one within 550 to 880 ms.
The last brokers' machines were 93 to 98% busy, with 12 to 58% steal.

**The change waits in the replay queue.** While such a broker was 500 ms behind, it still showed the probes one by one, 10 to 50 ms apart. A broker has one fetch in
flight, so a delay in the network would make them appear together. That is an inference from two brokers' observations; the queue's length was not recorded.
Their replay threads used 1.3 and 1.5 s of CPU time in 35 s, against a median of 0.7 s.

In a profile of 11 brokers, the compilers had 25% of the JVM's samples, replication 21%, client connections 17%, the write-ahead log 8% and replay 6.5%.
Within replay, the listeners had 24% and a second decompression of each batch 8%.

## Changes

| Change | Gain by itself |
|---|---|
| `MaxInlineLevel=6`, `InlineSmallCode=1000`, `FreqInlineSize=100` | C2's CPU time 6.2 to 3.3 s and the broker's 19.8 to 17.5 s over 3 rebalances; 16.5 to 6.1 s and 45.8 to 34.7 s over 14 |
| Replay decompresses once, merges queued commits up to 2,000 records, and its listeners skip unchanged topic sets, voters and settings | Replay's CPU time 624 to 545 ms; 1,310 to 1,121 ms and 1,009 to 967 ms on a starved broker. The parts were not timed alone. No latency gain above the noise |
| DescribeConfigs looks up the requested keys, and topic names need no regular expression | The client connections' CPU time 3,582 to 3,251 ms |
| Snapshots are written at nice 4 | Not measured |

The figures are means of three brokers for each variant, in one cluster of nine on four shared cores, under producers, with 750 moves in each rebalance.
A starved broker is one that shares a core with 5 or 14 busy loops and follows 25,000 moves among 300 registered brokers and 100,000 partitions.
Each comparison ran once, with its variants side by side.

The inlining limits do not slow small writes. In three alternating runs of `data-small` on an idle machine, a record cost 117 to 134 us without them and 121 to 130 us
with them at 400 producers, and 75 to 76 against 73 to 79 us at 1,200. Large batches, TLS and the controller's throughput were not measured.

## Thread priorities

| Option | Result on a starved broker: delay after the commit in three rebalances, in ms |
|---|---|
| C1 at nice 0 | Medians 67, 43, 66 against 174, 69, 42, and maxima no better. Rejected |
| Replay at nice -10 (`-XX:JavaPriority7_To_OSPriority=-10`) | Medians 19, 20, 15 and 13, 13, 14 against 39, 18, 49 and 56, 29, 36. Maxima 62 to 756 against 154 to 709. It needs a privilege, and does nothing without one |
| **That for the Raft, relay, heartbeat and collection threads too** (chosen) | On half of 102 machines of [one cluster](../../measurements/1000-brokers.md), the last broker's p99 in four rebalances was 335, 303, 226 and 293, against 356, 387, 427 and 565 on the other half. That half's steal time was higher in the last two. The 90th percentiles were equal |
| Lowering other threads, which needs none | Not built. Those that no producer waits for have under 8% of the JVM's samples, and over half of the machine's CPU time was outside the JVM |

## The cost of each commit and of idle time

[1,020 real brokers](../../measurements/1000-brokers.md) were limited by their processors even between rebalances.

| Change | Reason | Gain by itself |
|---|---|---|
| A batch of only completions waits until the slow Towline brokers have applied the previous one, unless that was full | Behind relays the leader took a batch for delivered at its commit, so a rebalance had about 200 batches besides the probes at 306 brokers, and 850 at 1,020 | About 35 such batches at 306, on another cluster. The duration was not isolated |
| A broker writes its metadata log every 200 ms or 1 MiB | Each commit woke the disk thread, and then the Raft thread again | That thread's time in 22 to 24 s fell from 54 to 8 ms at 306 brokers, between two clusters |
| The latency check visits only followers with recent samples, and the producers' memory is recounted every 30 s while it is low | They took 0.8% of a core at 1,020 brokers | Not timed alone |

Two ideas were not built. A hedge every 100 ms would save 2.5% of the steady packets, and leave little margin to the limit of 200 ms. Fewer fetches after a change of a partition's epoch would help only idle partitions.

## Not changed

- **Admission** follows the 270th of 300 brokers. Those that lag by 300 to 800 ms are about three, so following the 297th would lengthen a rebalance and still ignore them.
- **A bulk request's 60 ms.** A forwarded probe took 30 to 38 ms on average in the same rebalances. The remainder was not attributed.
- **A change cannot overtake earlier records,** since an image is a prefix of the log.

## The rebalances that stalled for 5 s

Pausing one of six brokers for 700 ms made a rebalance take 4,478 ms, between two of 1,038 and 755 ms. The logs of the unprovoked stalls were not kept, so a suspicion
is their probable cause. We first assumed that a suspect joins no ISR, which is wrong for moves. [Q-161](../../bugs/replication/Q-161-refused-suspect-delays-moves.md) has the cause and its fix.
