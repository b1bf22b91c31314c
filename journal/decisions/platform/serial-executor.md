# One serial executor instead of three inline paths

## Problem

[commit-latency.md](../quorum/commit-latency.md) removed five thread hand-offs from a loopback commit. Each removal let a second thread enter state
that had had one owner, and each had its own locking scheme:

| Mechanism | Scheme | Gain at p50, by itself |
|---|---|---|
| A network thread executed a small request | A `tryLock` around the engine, an idle check and a 200 µs threshold | 33 µs |
| The Raft thread published and completed its own commit | A second `tryLock`, a count of queued tasks, and `canHandleInline` in seven listeners | 193 µs, with the later wake-up of observers, which stays |
| A follower read, synced and fetched on a second event loop | A monitor around the core, and a disk queue that two threads executed | 106 µs |
| 700 µs time slices for the commit threads | `sched_setattr` through a downcall | None; 1.4 ms at p99 within a run, unclear between runs |
| `SCHED_BATCH` for the fan-out | The same | One run: a simulated burst of 272 instead of 318 ms |

On 99 real brokers a round trip takes 2 to 3 ms, and a change reaches the last broker after 20 to 100 ms. The three inline paths together
are about 1% of that, and below the spread between runs. No test explored their interleavings.

## Options

- **One executor with an inline path** would have kept the 0.33 ms. It would also have kept `canHandleInline`, which every new listener
  must get right, and the core's monitor.
- **Netty's or the JDK's executor.** Both log an exception and run the next task, which after a failed sync or replay must never happen.
  Neither passes a batch, which group commit and the engine's poll need.
- **`SerialExecutor`, without an inline path** (chosen): one lock, one queue and one thread. The engine, the replay and the disk use it. The
  consensus core stays on its event loop, which owns the voters' sockets, and needs no monitor any more. JCTools is no longer a dependency.

`ThreadScheduling` moved to the load generator, which is unchanged. Its two keys are accepted and logged as without effect.

## Cost

300 simulated brokers on loopback, voters on 14 cores; three alternating runs, the first two on a contended host. Milliseconds. The change was not timed
by itself on real brokers.

| Build | Steady commit p50 | Its p99 | Steady propagation p99 | Burst | Its probe p99 |
|---|---|---|---|---|---|
| Before (43d68fe) | 3.4; 3.1; 1.8 | 8.2; 7.8; 6.2 | 12.5; 11.7; 9.9 | 496; 555; 406 | 96; 68; 52 |
| After (1109122) | 3.9; 3.5; 2.3 | 11.0; 9.2; 7.8 | 14.4; 13.5; 10.9 | 481; 325; 333 | 82; 68; 67 |
| After, without `-XX:+UseTransparentHugePages` | 3.7; 3.5; 2.7 | 8.8; 8.1; 7.4 | 13.0; 12.0; 11.1 | 457; 440; 442 | 71; 86; 93 |

A commit takes 0.5 ms longer at the median and 1.6 ms at p99. Bursts lose nothing.

No JVM flag was removed. Most bound the footprint ([jvm-options.md](jvm-options.md)). Huge pages are inconclusive above, and were not timed on a broker's data path.

## Testing the interleavings

`SerialExecutorTest` runs three scenarios under Lincheck's model checker, which needs no instrumented JDK. A fourth replaces `closeAfter` with
`submit` and `close`, and passes only if the checker finds the task that arrives between them. With the `notifyAll` in `submit` deleted, the first
scenario fails in 4 s with "Concurrent test has hung".
