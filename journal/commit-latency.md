# The commit latency of one small change

## Problem

The steady commit p99 was 5.4 ms, 6.6 times better than stock's, and the target is 10 times. The p50 of 2.3 ms was far above the
estimated floor of 0.4 ms, with 10 brokers too. The path had never been profiled.

## Method

A throwaway build wrote `System.nanoTime()` at 19 points, in the generator and in all five voters, into mapped files. A script joined
them by log offset and time, following the follower whose acknowledgement completed the majority. Figures are from `hollowmere`, with
voters on 14 cores and the generator on 18 of an otherwise idle 32-core AMD EPYC virtual machine, unless a table says otherwise.
A busy host doubles all of them.

## Where the median goes

Microseconds at p50, in the second of two alternating runs of each; commit `959b6ca` against its parent.

| Stage | Before | After | What changed |
|---|---|---|---|
| Generator: intended time to `write` | 125 | 128 | |
| Leader's network thread has read it | 81 | 82 | |
| The controller starts it | 52 | 19 | Runs on the network thread |
| The batch is encoded | 35 | 33 | |
| The Raft thread has appended it | 53 | 43 | |
| The follower has read it (the leader writes to four in turn) | 205 | 253 | Nothing; the cause was not found |
| The follower starts to write | 103 | 38 | Runs on the thread that read it |
| `write` and `fdatasync` | 526 | 504 | |
| The next Fetch leaves | 74 | 33 | The same thread again |
| The leader has read it | 97 | 103 | |
| The high watermark is published | 84 | 3 | Replies to voters moved after delivery |
| The image is published | 137 | 12 | On the Raft thread; observers are woken afterwards |
| The controller completes the request | 84 | 16 | On the Raft thread |
| The network thread writes the response | 52 | 55 | |
| The generator has read it | 97 | 87 | |
| **Whole commit, p50** | **2,240** (other run 2,526) | **1,783** (1,999) | |
| Whole commit, p99 | 5,406 (6,897) | 5,296 (5,443) | |

The stages are disjoint, so each row is what that change gains alone: 33 µs for the inline request, 106 for the follower, 81 for the
order of replies, and 193 for the inline commit with the later wake-ups. Saturation held: 68,500 and 92,400 changes/s before,
87,500 and 95,800 after.

**The floor was wrong.** It used the 0.25 ms of an `fdatasync` in a tight loop. Five at once on one virtual disk, every few
milliseconds, take 0.5 ms. Waking a thread on an idle processor takes 30 to 55 µs and costs the waker 12 to 15, against 4 to 10 on
the same processor. With that sync, six socket deliveries and the generator's own 0.2 ms, the floor here is about 1.1 ms.

### Why the inline paths keep the promises

- **A follower syncs on the loop that read the records, but that is not the Raft thread.** Its Fetch connection has its own loop, and
  both loops enter the core under one monitor, which the sync does not hold. A voter may not fetch while an append is pending, so a
  stalled sync blocks a loop that has nothing to do. Only appends run there, and only while the disk thread is idle: a stalled
  witness sync would leave a response unread, and the voter would suspect a healthy leader. `DriverFaultTest` blocks that sync.
- **The image is still published before the response.** Answering from the Raft thread while the replay thread catches up would be
  simpler, but a client could then miss its own change, or its own ACL. Only the leader's own batches are published inline, which
  need no replay, and only if every listener declares the update trivial. A broker's listener never does.
- **The Raft thread never executes an operation.** It only completes them. A network thread executes one small request, if the
  engine has no other work and has been idle for 200 µs; under load everything is batched on the controller thread as before.

## Where the tail goes

The wrong guess: that fewer hand-offs would shorten the tail as they did the median. It hardly moved. Every stage that wakes a
thread had a p99 of 0.5 to 2 ms. `perf sched` showed why: the woken thread waited in the run queue behind a fan-out thread for the
rest of its round, or behind a compiler thread, often while other processors were idle. This kernel packs wake-ups onto busy
virtual processors, and its tick is 4 ms. The generator's request threads waited behind its observer threads in the same way.

To compare policies under equal noise, a script changed the threads' attributes every 0.5 s within a run. Three runs of 45 s, about
4,000 probes a row, in microseconds:

| Server | Generator | p50 | p90 | p97 | p99 |
|---|---|---|---|---|---|
| Unchanged | Unchanged | 1,767 | 2,929 | 3,970 | 5,044 |
| Unchanged | Request threads on their own processors | 1,644 | 2,531 | 3,329 | 4,497 |
| Commit and fan-out threads on separate processors, replay in `SCHED_BATCH` | The same | 1,571 | 2,249 | 3,050 | 4,673 |
| Fan-out in `SCHED_IDLE` | The same | 1,535 | 2,218 | 2,826 | 4,040 |
| 100 µs slices for the commit threads | The same | 1,572 | 2,431 | 3,196 | 3,847 |
| `SCHED_FIFO` for the commit threads | `SCHED_FIFO` | 1,387 | 1,885 | 2,268 | 2,860 |

A second set of three runs, with the generator's request threads in `SCHED_FIFO` throughout and 3,600 probes a row:

| Server | p50 | p90 | p97 | p99 |
|---|---|---|---|---|
| Unchanged | 1,726 | 2,583 | 3,479 | 5,012 |
| 100 µs slices | 1,693 | 2,466 | 3,018 | 3,655 |
| **700 µs slices** | 1,718 | 2,489 | 3,081 | 3,616 |
| 100 µs, and fan-out confined to half of the processors | 1,644 | 2,422 | 3,077 | 4,071 |
| 100 µs, and compiler threads in `SCHED_IDLE` | 1,655 | 2,375 | 2,943 | 3,667 |
| 100 µs, and fan-out calls `sched_yield` before each reply | 1,584 | 2,197 | 2,646 | 3,155 |

- **Short slices are the default** (`ThreadScheduling`). They need no privilege and change no thread's share of the processors.
- **The gain is less clear in separate short runs.** Over 6 s right after warm-up, p99 was 3.9, 4.5 and 4.3 ms without and 4.2, 3.3
  and 4.5 with 100 µs slices. The twelfth slowest of 1,200 probes decides that figure, and one collection can set it.
- **On two cores**, 100 µs slices cut the steady p99 from 12.0, 19.1 and 11.7 ms to 7.2, 8.8 and 6.3, but saturation fell from 28,200,
  24,400 and 27,500 changes/s to 25,500, 20,200 and 25,700, and bursts took up to 19% longer. Hence 700 µs, which has the same tail
  on 14 cores. On two cores of a very busy host it showed no loss: 8,100 changes/s twice without it, 11,500 and 9,100 with it.
- **`SCHED_FIFO` is a switch**, `towline.quorum.commit.scheduling=real_time`. It needs a privilege and can starve other processes.
- **`SCHED_IDLE` for the fan-out was rejected** without a test under load: any busy process could then stop delivery.
- **Yielding was built** (commit `2576016`), limited to small replies and 5% of the thread's time, **and removed.** It won on the idle
  machine, but a yield also hands the processor to a compiler thread. On a busy host with 11 cores it raised commit p99 from 6.2 to
  7.0 ms and propagation p99 from 12.8 to 15.7 ms. Its propagation on the idle machine was not measured.
- **The generator's request, control and probe threads run in `SCHED_FIFO`** where that is permitted, for every system
  (`generator.scheduling`).

With every wait for a processor removed, 2.9 ms remain. A change that arrives during a round waits for that round and then has its
own, syncs have a p99 of 1.3 ms, and the leader collects garbage for 2 to 4 ms every 1.4 s. **The target of 3.2 ms is missed with
default settings.**

### Other things that did not help

| Option | Result |
|---|---|
| `-XX:CompileThresholdScaling=0.1` | p50 1.66 ms against 1.78 and 2.00; p99 5.2 against 5.3 and 5.4. One run. Not adopted |
| ZGC, without the start-up cache | Steady p99 5.9 ms against 4.9, and bursts 2.8 times as long. One run |
| `O_DIRECT` with `O_DSYNC`; small folios | Five writers at 400 syncs/s on a busy host: 803 and 866 µs against 890 |
| Busy polling | Not built. The tail is a shortage of processors at one instant, which spinning adds to |
| io_uring | Not repeated. It was no better in steady state (observer-fan-out.md), and it removes no wake-up from this path |

## A probe during a burst

Its p99 was 32 to 35 ms before the hand-offs were removed and 35 to 36 after: in a burst the engine is never idle, so little runs
inline. With later work on the controller, the fan-out and the generator it was 23 to 30 ms, with or without short slices.

A burst is 25 bulk operations of 2 ms and 7,000 AlterPartition requests of 3 records, at 16 µs each, which keep the controller thread
60% busy. A small operation waits for it 4 ms at p99. From append to completion takes 3.3 ms at p50 and 23 ms at p99. Probes that
change a configuration have a p90 of 11 ms and ISR changes 18 ms, because a broker has one AlterPartition in flight, so a probe first
waits for a whole commit of its broker's previous request. Collections were suspected, and pause the leader for 4 to 16 ms twice in a
burst, but they overlapped only a fifth of the slowest probes.

## 30 ms between voters

The p99 is two round trips, not one and a half, because replication is pulled. At 200 changes/s every Fetch is answered at once, so
a voter's Fetch is at the leader for an instant in each round trip. A change waits between zero and one round trip for the voter
that completes the majority, and then takes one more. The trace agrees: p50 46 ms, p99 65 ms (78 before; one run each, busy host).

The leader could hold some replies so that the voters fetch in opposite phases, for a worst case of one and a half. That was not built:
it gives up the spare voters of each round, and needs each voter's round trip, since a near one must never be held.

With 2 ms between voters, one run each on a busy host, steady p99 was 11.9 ms before and 12.1 after, and saturation 32,800 and 37,800.

## The commit gap

Traced on the new leader at peak load, three samples each, in milliseconds from the signal. Nothing was changed.

| Event | Killed | Stopped cleanly |
|---|---|---|
| Connection reset, or EndQuorumEpoch, received | 37; 41; 54 | 12; 8; 10 |
| Own vote durable | 69; 56; 78 | 18; 15; 18 |
| Elected | 111; 63; 84 | 25; 20; 25 |
| Active controller | 125; 134; 115 | 38; 36; 36 |
| First client request | 126; 127; 101 | 112; 100; 69 |
| First response to a change | 133; 143; 157 | 135; 117; 85 |

After a kill, about a third of the gap passes before any socket closes, probably because Linux frees the process's memory first. After
a clean stop the quorum is ready in 36 ms, and half of the gap is the generator finding the leader and its 50 ms backoff. The rest is
3 to 7 ms for each of three `quorum-state` writes in sequence (once 58 ms), new connections for the votes, and 8 to 23 ms for the first
requests on a node that has never run their code.
