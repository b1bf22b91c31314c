# Swapping brokers in place

A running cluster could get Towline's controllers but not its brokers. Segments and directory names already matched stock's.

## Keeping stock off a write-ahead log

After a Towline crash, acknowledged records may be only in the write-ahead log, and stock would start without them.

| Option | Result |
|---|---|
| Another `version` in `meta.properties` | Stock exits before it registers, but so do earlier Towline releases, and a controller that shares the directory |
| An explicit command before every rollback | One more step, and the guard is needed anyway |
| **An empty directory whose name stock cannot parse** | All three releases exit and print the name. Stock has registered by then, so the next start is unclean |

A clean shutdown writes stock's start offsets and high watermarks, and then removes the guard. It does not write
`.kafka_cleanshutdown` or recovery points, which would halve stock's scan: a stock start that fails midway writes that marker again,
and the next one would trust a half-built transaction index. This comes from reading stock's source, not from a run.

## Who owns a directory

The earlier refusal looked for `cleaner-offset-checkpoint`, which a broker without a cleaner lacks. Stock creates
`recovery-point-offset-checkpoint` before it opens any log, so that file is the evidence, and deleting it commits a conversion.

The first design created the guard first. A refused stock start during an interrupted conversion could then have rewritten the
start offsets. Now the conversion produces a cleanly closed Towline directory, stock can start after each of its steps, and the
ordinary recovery runs unchanged afterwards.

## Gaps

Stock's compaction removes the last batches of a segment; Towline's recovery takes that for damage. Relaxing the rule would have lost
its detection of a cut segment. Appending an empty batch can tear. So each gap gets a one-batch segment of its own, written atomically.
After a crash, a gap above the recovery point counts as a lost tail, unless the segment before it starts below the cleaner's checkpoint
or `.deleted` files show a recent pass. The first rule accepted every gap of a log that had ever been compacted, which hid the records
that a power loss had removed from a newly rolled segment.

## The scan

The first conversion read every segment twice: one source of truth, and every checksum checked. Its time grew with the data, whereas
stock restarts without reading any. After a crash it still does that. After a clean shutdown it now trusts what stock itself would trust.

**Offsets.** Stock indexes a batch's position by its last offset, and Towline by the end of the batch before it.

| Option | Verdict |
|---|---|
| Read the header at each kept entry | At one entry in 16 KiB, read-ahead makes that a scan |
| Keep 64 entries for each segment | 64,000 random reads for each terabyte, and a later seek reads up to 16 MiB |
| Keep stock's files and load them at the first read | I/O under the log's lock, and stock would find them outdated after a rollback |
| **A second kind of entry: "this batch ends at or before the offset"** | Reads only the indexes, at most 20 bytes for each 4 KiB. Chosen |

So the time is not strictly constant: it grows with at most 0.5% of the bytes. The first and the last indexed batch of each segment are
compared with the indexes and the epoch file, and any disagreement falls back to the scan. Stock's index has no checksum, and an entry
with too low an offset would skip records silently. A search therefore fails unless it passes the batch that such an entry points to.

**Producers.** Stock's snapshot has only the last batch of each producer, but five or more can be unanswered.

| Answer to the retry of an earlier batch | Verdict |
|---|---|
| OUT_OF_ORDER_SEQUENCE_NUMBER, as stock | The client writes it again. These are the duplicates below |
| Success, for every sequence from 0 | Loses a first batch that never arrived, since stock accepts any first sequence |
| Replay a fixed tail of each log | 256 KiB are 300 MB for 1,200 replicas, and no size is always enough |
| **A retriable error, while one scan of that partition finds the sequences** | Exact, and costs nothing without such a retry. Chosen |

Batches above the high watermark are replayed, because a former leader often truncates them. Only the truncation of a marker reads the whole log.
The snapshot has no marker offsets, so compaction keeps all markers of a converted producer until its next one or its expiry.
The `.txnindex` files are [checked against the markers](../../bugs/other/U-005-missing-transaction-index.md) at their first use.

## Replication

- The leadership proof holds for a stock follower, which removes a partition from its fetcher before it leads. It must use the session
  that holds the partition, so the confirmer has one source for each session.
- Ending a stock follower's poll once was the plan. It may get the metadata after the leader, so its polls last 25 ms for one second.
- Stock sends no start offset with OFFSET_OUT_OF_RANGE, so the follower asks with ListOffsets.
- Excluding stock followers from the latency comparison, since they do not sync, was written and dropped: no wait under 60 ms
  counts, and it would have hidden a stalled follower beside a stock one.

## Refusals

Requiring `share.version=0` and `streams.version=0` would need no query, but both are on in every new 4.4.0 cluster. So the
check asks for the groups that exist. It runs before the conversion, which would discard a tiered topic's remote epochs.
That missed the groups that start after a swap, so the check [then required both levels to be 0](../coordinators/stock-broker-features.md), until brokers served both group types.

## Measurements

One of three brokers with 1,200 replicas and 714 MB in the page cache, without traffic, on a shared 32-core machine at a load of 20 to 37, with
4 processors for each JVM. Seconds from the process's start until every ISR was full, alternating:

| Transition | Runs |
|---|---|
| Stock 4.4.0 to stock | 6.7, 5.8, 5.6 |
| Stock to Towline | 4.9, 4.3, 3.8 |
| Towline to stock | 19.3, 16.6 |

That was the scan. On [separate machines](../../measurements/figures-up-to-0.3.0.md#swapping-a-broker) with a cold cache, it needed 4.4 s for 1 GB and 13.4 s for 17 GB in single runs,
and so lost to stock's 8.6 s. With stock's indexes it needs 3.2 and 4.1 s.

## Following the page

The first attempts used the fault harness's load, whose unreplicated topics `safe-to-stop` refuses. The page also left the unit file to the reader, ran
`towline checkpoint` as root, and needed someone to watch `status`. It now has commands for each, and `fault-harness traffic` is the load.

A pass at 7ae25ec1 ran the page's code blocks on 3 controllers and 30 brokers, each a virtual machine of one core. Their process 1 is not systemd, so a
second instance ran the units. Every block succeeded and no Towline node logged an error. A million older records and 4,452,660 idempotent ones were read back.
The pass was not clean:

- The leading controller was replaced second, no broker was rolled back, and the idempotent and group traffic ended after 22 brokers.
- The final check read 500 records every 50 ms and timed out, so its 232 transactions were not verified. Another tool read the idempotent records.
- Of two transaction benchmarks, one passed and one ended in [a race of the client](../coordinators/transaction-coordinator.md#a-race-in-the-java-client).
- A step took 10 to 72 s. The brokers that we looked up were in sync 3 to 5 s after their start, but Towline leaders removed 10 of the first 19 from a few ISRs again,
  as slow followers, for up to 49 s. Their code was cold, and the page started a `status` JVM every 2 s on the same core. It now starts one.

The [second pass](../../measurements/figures-up-to-0.3.0.md#a-whole-cluster), at 21397c3e on new machines, was clean: 103 blocks succeeded in the page's order, and no Towline node logged an error.
Its load first had 60 partitions. Before any step, the cold stock brokers, which were also running `towline train`, did not commit 12 such transactions in two minutes, so it
was restarted with 30. A tenth run of the transaction benchmark was still going at the end. Five replicas of a benchmark topic that was deleted during a swap became strays.

## Duplicates in mixed clusters

Fault runs with `MIXED_BROKERS` store some idempotent records twice. A Towline leader or follower could have caused that by a wrong
refusal, a lost batch or its compaction. So two runs of two rounds (c9d646a2, seeds 1 and 2) kept the producers' logs, in which only
Towline's errors have a message. These were joined with the brokers' logs and the history.

| Of 918,462 acknowledged records | |
|---|---|
| Stored twice | 67 |
| Of those, with a stock refusal of that partition after the first copy and before, or within 60 offsets of, the second | 67 |
| Stock refusals of a sequence that the same message shows as already stored | 11, on plain and on compacted topics |
| Of those, by a process that had started within 27 s, after the client's first errors | 11 |
| New producer epochs; those within 3 s of such a refusal | 9; 9 |
| Towline's sequence errors; those for a sequence below the expected one | 76; 0 |

Stock's snapshot keeps one batch for each producer, so a restarted broker does not recognize the retry of an earlier one, and the Java
client sends it again in a new epoch. `LateRetryTest` shows that refusal in a cluster that has never had a Towline node, and then that Towline
confirms the same retry on the same directory.
