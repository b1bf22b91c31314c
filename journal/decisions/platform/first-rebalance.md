# The first rebalance on 18 brokers

## Problem

On 18 brokers of one 32-core machine, a process's first rebalance had three times the p99 of its third. The targets are 94 ms on the last broker and a
duration of 490 ms, which are 30 and 8 times better than stock.

## Profile

CPU time of one of six brokers in its first and third rebalance, in ms: compilers 353 and 515, client connections 340 and 120, replication 202 and 115, the
write-ahead log 99 and 44, opening and closing replicas 81 and 36, replay 40 and 27. About half of the samples of those threads are in code that C1 compiled.
Only DescribeConfigs stood out: it resolved all 38 keys for a poll of one, which was 40% of the client connections' time. It now resolves the requested keys;
that gain was not timed alone. The metadata log's timestamps show three requests admitted within 100 to 300 ms, so admission is not the limit.

## Options

3,000 moves, one cluster a row: the last broker's p99 in three rebalances, and their durations, in ms. The upper rows waited 25 s before the first
rebalance and the lower ones 10 s. In rows with *, the virtual CPUs waited more than 25 s for their host.

| Options | p99 | Duration |
|---|---|---|
| None | 843, 135, 139 | 1,692, 669, 445 |
| None * | 611, 175, 248 | 1,688, 832, 821 |
| Logs in memory | 316, 132, 72 | 1,278, 693, 423 |
| A young generation of 1 GiB, so no collection * | 620, 433, 235 | 1,678, 1,052, 889 |
| C1 only * | 198, 92, 102 | 948, 461, 453 |
| `AOTCompileEagerly` | 320, 112, 61 | 939, 482, 390 |
| None | 436, 170, 172 | 1,568, 720, 690 |
| None * | 596, 142, 221 | 1,835, 540, 742 |
| Eager, trained with a tenth of the thresholds, 4 collector threads | 873, 154, 262 | 1,768, 571, 431 |
| The same * | 503, 151, 223 | 7,074, 720, 455 |
| **That with `CICompilerCount=2`** | 147, 145, 86 | 770, 775, 527 |
| The same * | 207, 262, 150 | 994, 568, 495 |

**The compilers cause the first rebalance's tail.** Each of 21 JVMs may start 12 compiler threads, and their lower priority does not protect the other threads.
Collections then take 100 to 270 ms instead of 6, but they are a symptom: without any, the tail stays. The launcher now sets `CICompilerCount=2`, which is
already the default on up to three cores. The other options of that row gained nothing repeatable, and `AOTCompileEagerly` is experimental, so they are not set.
C1 alone would slow the data path.

## Open

- Warm rebalances still have a p99 of about 150 ms, so the targets are missed. The profile is flat, and no floor was computed.
- Why 0.3.0 was slower than 0.2.0 was not found. Equal clusters differ by more than those two did, and the duration is polled every 250 ms.
- In two first rebalances a tenth or more of the moves completed 5 s late, one of them before the change to admission. The cause was not found.
