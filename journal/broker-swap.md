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

Stock's `.index`, `.timeindex`, `.txnindex`, `.snapshot` and epoch files could replace the two reads of every segment. That was not
built: the scan has one source of truth and also checks each checksum. It is the main cost for large brokers. State that only
stock's snapshot has, that of producers whose records are all deleted, is lost; such a producer continues after one retry.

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

## Measurements

One of three brokers with 1,200 replicas and 714 MB in the page cache, without traffic, on a shared 32-core machine at a load of 20 to 37, with
4 processors for each JVM. Seconds from the process's start until every ISR was full, alternating:

| Transition | Runs |
|---|---|
| Stock 4.4.0 to stock | 6.7, 5.8, 5.6 |
| Stock to Towline | 4.9, 4.3, 3.8 |
| Towline to stock | 19.3, 16.6 |

With much more data, the scan makes the swap slower than stock's restart. That point was not measured.

Two rounds of the fault harness with `MIXED_BROKERS` lost nothing, but both stored some idempotent records twice. The harness excuses that for
the whole cluster once a broker is stock, so each affected partition was looked up in the logs. In each, a stock leader had answered
OUT_OF_ORDER_SEQUENCE_NUMBER to a sequence that it already held, at about the offset of the second copies. Stock's producer snapshot keeps only
the last batch, so it does not recognize earlier retries after a restart.
