# Small changes while a burst saturates the controller thread

## Problem

With 1,000 simulated stock brokers and 1.2 million partitions, a probe's p99 during a burst was 262 ms in 0.4.0 and 78 in 0.3.0. The burst took 840 and 493 ms.
Probes waited before they committed, so the first guess was that voters queued behind the fan-out, and the second that [spaced rounds](../delivery/busy-link.md) did it. Both were wrong.

All runs used the external generator's `tenfold` workload with `phases=warmup,burst`, five voters on 14 cores and the generator on 18, on otherwise idle machines. Times are in milliseconds.
Each row is one cluster with five bursts, unless it says otherwise.

## Bisection

With 120,000 partitions and a shorter warm-up:

| Build | Burst | Probe committed, p50; p99 | Probe on the last broker, p99 |
|---|---|---|---|
| 0.3.0, on two machines | 705; 651 | 13; 52 and 10; 50 | 100; 95 |
| f29a1bc6, which has the balancer and the former admission | 709 | 21; 91 | 137 |
| 17422f29, which admits more bulk batches at once | 498 | 37; 125 | 148 |
| f744aeac, with spaced rounds | 458 | 47; 126 | 146 |
| 4fdbf466, on two machines | 521; 489 | 64; 158 and 47; 140 | 186; 158 |
| That without spaced rounds; without held completions; without both | 495; 525; 558 | 51; 139, 60; 138 and 68; 158 | 154; 157; 174 |
| That with 0.3.0's round trip samples | 526 | 55; 145 | 161 |

So no single commit or rule causes it, and the burst is longer only with 40,000 topics. Timers in the engine and a profile showed two causes.

1. **The controller thread was busy for 96 to 100% of a burst.** Each poll executed 256 small operations and then a bulk request, whose 1,000 moves return as hundreds of ISR requests.
   Those filled the queue of small changes: a median wait of 77 ms at full size, and a probe can first wait for its broker's previous request. In 0.3.0 the thread was faster and the window smaller, which hid this.
2. **A request of 1,000 moves took 21 ms with 40,000 topics, and 6 with 4,000.** It [marks each of its topics](balancer.md#manual-assignments) as manually assigned, in a config of one of 256 shards.
   Each mark copied its shard's `TreeMap`, and the trie then compared both versions by lookups. That was a fifth of the thread, and every node's replay did the same.

## Changes

| Change | Gain by itself |
|---|---|
| **A bulk request waits while small work remains,** but one runs every 100 ms | With 120,000 partitions and without the stock brokers' rules, the p99 fell from 174 to 63 and the burst from 558 to 535, on different machines. A slightly weaker variant, also without those rules, took the full size from 271 to 113, and from 859 to 822 |
| A resource's configs are sorted arrays | 20% of the thread's samples became 5%. A request fell from 18 to between 11 and 14 ms |
| The failure detector looks up a changed partition only while it tracks any. Each completion had also visited every broker | 6 to 7% of the samples. Not timed alone |
| The observers' offsets are read once in a millisecond for each 250 of them | 6% of the samples became 1%. Not timed alone |
| A dedicated controller keeps the JVM's default inlining. [The limits](../delivery/last-broker.md) were chosen for brokers | The burst fell from 705 to 625. Its compiler works longer in the first minutes, which was not measured. More compiler threads gained nothing |

The first rule costs batching: brokers get their answers sooner, and send 15,000 ISR requests instead of 7,500.
`BulkPriorityTest` counts the bulk requests that precede a small change.

## Result

Three alternating runs at full size, which all passed their checks:

| | 0.3.0 | With these changes |
|---|---|---|
| Probe on the last broker, p99 | 100, 89, 106 | **77, 69, 82** |
| Probe committed, p50; p99 | 8, 11, 8; 40, 54, 37 | 21, 19, 18; 63, 48, 54 |
| Burst | 525, 615, 518 | **624, 610, 584** |
| The leader's CPU seconds for a burst | 4.0, 4.8, 4.2 | 5.2, 5.0, 5.0 |

**The p99 is met, and the burst is still 1.16 times as long.** The thread remains busy throughout, and its profile is flat: mostly cache misses in the image's tries.
The marks are the largest new cost. Without the balancer, and so without them, a burst took 579 instead of 725 ms. They keep the balancer from undoing an operator's move, and deferring them would save no work.
A young generation of 1 GiB, together with neither spaced rounds nor held completions, gave 656 instead of 725. What is left is to validate requests on several threads.
