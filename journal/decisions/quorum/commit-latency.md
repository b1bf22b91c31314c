# The commit latency of one small change

The inline paths and the scheduling policies described here were later removed: see [serial-executor.md](../platform/serial-executor.md).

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

## A second attempt at the tail

The targets are a commit p99 of 3.0 ms and a propagation p99 of 6.8 ms. **Both are still missed.** The trace was rebuilt and extended to the
fan-out. Until "The second sync" below, the witness was not synced before each acknowledgement. Stock was not run.

### Causes

Each of the slowest 1.5% of probes is assigned to the stage that exceeded its median most. Ranges are over three sets of 2,500 to 3,900
probes at fb7660a, one of them with two collector threads.

| Stage | p50, µs | Share of the slowest, % |
|---|---|---|
| Commit: until the leader has read the request | 220 | 18 to 31 |
| Execution and append | 95 | 12 to 21 |
| Until the deciding follower writes | 280 | 16 to 29 |
| Its `write` and `fdatasync` | 530 | 6 to 13 |
| Acknowledgement and response | 280 | 19 to 24 |
| Propagation: the commit | 1,340 | 10 to 23 |
| Until the last fan-out thread starts its round | 1,010 | 8 to 23 |
| The round | 600 | 0 to 16 |
| Until the generator has read the last reply | 400 to 850 | 43 to 81 |

- Of the slowest commits, 48 to 54% arrived during another commit (20% of all do), and 11 to 25% overlapped a collection on the leader (0.4% of
  all). Topic creations were 7 to 14% (5% of all). Collections take 2 to 5 ms; followers have at most one in 40 s.
- **Half of the propagation tail or more was the generator.** This kernel (`sched_vcpu_pack=15`) queues threads that wake together on few
  processors. That affects the generator's observer threads and the leader's fan-out threads alike.

### Options

A script switched options every 0.4 s within a run. Each row has 2,800 to 4,000 probes, in microseconds. Compare rows of one series only.
The p99 of the unchanged server varies by 800 between series, so the p97 is the better guide.

| Series | Option | Commit p50; p97; p99 | Propagation p50; p97; p99 |
|---|---|---|---|
| 1 | Unchanged | 1,573; 2,835; 3,470 | 3,623; 6,247; 7,235 |
| | No reply to a voter that only lacks the high watermark | 1,586; 2,800; 3,660 | 3,563; 6,004; 6,994 |
| | The Raft thread polls until the commit | 1,541; 2,942; 4,595 | 3,513; 6,222; 7,865 |
| | Fan-out yields before each fetch | 1,464; 2,454; 3,567 | 3,695; 6,308; 7,818 |
| | Compiler, replay and other threads in `SCHED_BATCH` | 1,539; 2,822; 3,301 | 3,569; 5,821; 7,694 |
| | Commit threads on 6 processors of their own | 1,480; 2,504; 3,448 | 3,594; 6,226; 7,789 |
| | Each fan-out thread pinned | 1,570; 2,865; 3,427 | 3,708; 6,856; 9,004 |
| | Each fan-out and commit thread pinned | 1,352; 2,337; 2,909 | 3,801; 7,217; 8,476 |
| | `real_time` | 1,328; 2,198; 2,975 | 3,425; 5,629; 7,029 |
| 2 | Unchanged | 1,649; 3,166; 4,287 | 4,028; 8,009; 9,318 |
| | The generator's observer threads pinned, as in the next three | 1,664; 3,138; 3,632 | 3,790; 6,063; 7,451 |
| | Fan-out pinned | 1,643; 3,210; 4,112 | 2,990; 6,222; 8,206 |
| | Pinned, and yielding without a limit | 1,500; 2,504; 3,651 | 3,190; 47,086; 65,698 |
| | Pinned; each change goes first to two followers, in turns | 1,721; 3,432; 4,448 | 3,030; 6,604; 8,282 |
| 3 | Shared small replies, as in the rest | 1,654; 2,982; 3,767 | 4,085; 7,561; 9,738 |
| | **The generator's observer threads in `SCHED_FIFO`**, as in the rest | 1,713; 3,268; 3,967 | 3,891; 6,147; 7,535 |
| | Yielding for 5% of the time at most | 1,616; 2,794; 3,483 | 3,950; 6,418; 8,421 |
| | Yielding; two processors reserved for the JIT compiler | 1,612; 2,727; 3,172 | 3,906; 5,960; 6,941 |
| | The same, and fan-out pinned | 1,517; 2,513; 3,251 | 3,079; 5,268; 6,726 |
| | Fan-out pinned; compiler and commit threads on other processors | 1,625; 3,038; 4,285 | 2,828; 4,983; 6,211 |
| | `real_time` | 1,403; 2,334; 3,032 | 3,517; 5,549; 6,617 |

- **Kept: observers share a small reply** (`SmallReplyCache`). The leader collects 16 times in 30 s instead of 20. Its effect on the p99 is below
  the noise. The other garbage of a Fetch is about 30 small objects, none above 12%.
- **Kept: the generator's observer threads use `generator.scheduling` in the steady phase**, for every system. That corrects the measurement, and
  is no gain of the server. The generator's last stage fell from 777 to 45 µs, and the leader's round grew from 597 to 936.
- **Pinning was built (commit `7b18cd4`) and removed.** A pinned thread cannot leave a busy processor, so it unpinned itself when its yields took
  over 10% of the time. In three alternating runs the propagation p99 was 9.0, 7.4 and 8.4 ms with it and 9.7, 7.4 and 8.3 without. A later
  run showed at most 2 of 7 threads pinned. With a limit of 50% all stayed pinned, and on a noisy host the p99 was 14.6, 11.5 and 8.0 ms against
  11.6 and 9.6; the commit p99 was 5.9, 5.9 and 4.3 against 7.8 and 6.1.
- Two collector threads instead of 11 left the shortest pauses at 2 ms, and made four of 13 last 7 to 10 ms. One run.

### The second sync

A voter now syncs its witness after its log ([witness-sync.md](witness-sync.md)). Three alternating runs with the ineffective pinning above, in ms:

| `towline.quorum.witness.sync.always` | Commit p50 | Commit p99 | Propagation p99 |
|---|---|---|---|
| `true`, the default | 2.54; 2.19; 2.15 | 5.3; 4.8; 4.8 | 9.0; 7.4; 8.4 |
| `false` | 1.85; 1.74; 1.77 | 4.3; 3.8; 3.9 | 7.9; 7.4; 7.5 |

No way of writing made that sync cheaper. A C program overwrote one allocated block of each file every 19 ms, 200 times, on a busy host:

| Method | p50, µs | Voluntary context switches |
|---|---|---|
| `pwrite` and `fdatasync`, as today | 753 | 3.0 |
| `O_DSYNC` | 879 | 3.0 |
| `O_DIRECT` and `fdatasync`; with `O_DSYNC` | 855; 803 | 3.0 |
| `mmap` and `msync` | 862 | 3.0 |
| `pwrite` and `fdatasync` directly after another pair | 453 | 2.3 |

The inference from the last row: the three waits are the data, the inode and the flush. This ext4 has no journal, and writes the inode
whenever the modification time has changed, which in a tight loop happens only once per tick. Neither `lazytime` nor a journal was measured.
With two such syncs the floor is about 1.6 ms, and a change that arrives at the start of another's round needs about 2.8 ms.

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
