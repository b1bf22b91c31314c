# Tiered storage

**Problem.** One tiered topic kept every broker of a cluster on stock, and a move copied a replica's whole history. The rules are in [the design](../../../docs/design/tiered-storage.md).

## Where the start offset lives

| Option | Outcome |
|---|---|
| Redefine the log's start offset, and add a local one, as stock does | Every user of the start offset in recovery, strays, compaction and producer state would need review |
| Derive the start offset and epochs from `__remote_log_metadata` | Nothing to store, but DeleteRecords inside a segment is not in those records, and a rollback needs the epochs without a running cluster |
| **Keep the start offset local, and add a remote prefix** | Local deletion is the existing prefix deletion, with its start state. About 20 call sites that face clients or peers changed |

Each bug of this choice was a call site that had the wrong one of the two offsets. Log comparison took different local starts for a missed DeleteRecords and elected nobody (simulator).
A move between log directories read from the log start offset and never finished (fault harness; the simulator moved replicas, but did not check that a move ends).
A change of the prefix does not raise the log's version, so after a restart its durability was never confirmed, and the follower's fetcher stopped for all partitions (simulator).

The prefix was first only a file in the partition's directory. A fully tiered replica has no local record, so it looked intact after losing that directory, and as the leader would have deleted every object. That came from reading. The checkpoint now has a copy.

## Uploads

Stock uploads whole files with the indexes and snapshots that it keeps anyway, and overlaps them after a change of leader. Towline keeps none of those files, and its live producer state describes the log's end.
So it builds them in one pass, from the previous upload's snapshot. That needs uploads without overlap, and one temporary copy after a change of leader. Copying every segment would be simpler, but fails exactly when a full disk needs tiering.

A retry first reused its segment id, so that an outage added no metadata. In 10 of 1,200 seeds, a timed-out attempt wrote an object after its successful retry had been deleted. Each attempt now has its own id, and a partition backs off instead.
The age of an unfinished upload first came from its record's timestamp. It is now measured on the deleting broker's monotonic clock, which costs a longer wait after a restart. The guess that a clock jump explained those seeds was wrong.

An unfinished upload is deleted only once other copies cover it: its uploader may commit "finished" just before the deletion, and a follower may delete its local copy in between.

## Deleted topics

Stock's data leader deletes the objects, once, as it removes its replica. Towline gives that to the leader of the metadata partition, which exists after every replica is gone. It costs that leader the memory of all segments in its partition.

## Transactions

The log's own list of aborted transactions is not used for remote records, since a rebuilt state lacks those that began before the local start. The next segment's transaction index is not used either: see [D-180](../../bugs/migration/D-180-stock-discards-remote-snapshot.md). No index is trusted without a check: see [D-201](../../bugs/storage/D-201-damaged-remote-index.md).

## Stores

Both stores implement stock's `RemoteStorageManager`, and not Towline's own interface. That leaves one code path, and lets stock read their objects after a rollback.
The S3 store uses the SDK's Apache client, since the JDK's `HttpURLConnection` keeps five idle connections per host by default. A segment is one PutObject, so no multipart upload can be left behind.

## Reads

A poll holds no data while it waits: it plans again once the cache has the range. Two livelocks followed from that in the simulator, with caches of 20 KB.
Chunks evicted the indexes that located them, so the two now have separate budgets. A consumer with `fetch.max.wait.ms=0` found its range evicted at each request, so a poll now waits 500 ms for the store, as on stock.

## Fault runs after the repairs for stock leaders

200 seeds of the simulator's `tiered` scenario passed. So did one round of the fault harness with five kinds of fault, and one beside stock brokers with four and without transactions.
In that round, stock brokers answered `OFFSET_OUT_OF_RANGE` for 122 acknowledged offsets. With only stock brokers it was 435, and both counts include topics without tiering.

## Measurements

`bench/tiered` delays each call of the directory store by 30 ms. The bound that this sets is threads x bytes per call / 30 ms: 2,133 MiB/s for 32 threads and chunks of 2 MiB, and 1,067 MiB/s for stock with as many threads and the consumer's 1 MiB per partition.

Unless stated, the figures are from an idle machine with 32 cores. `bench/tiered DIRECTORY catch-up 4` at 5e445bc5, alternating with stock 4.4.0 on 32 reader threads:

| Measure | Towline | Stock |
|---|---|---|
| Catch-up of 32 partitions, MiB/s | 1,294, 1,373, 1,283 | 356, 365, 350 |
| Produce p99 when quiet, ms | 3.90, 2.97, 4.49 | 2.19, 2.02, 2.67 |
| Produce p99 during the catch-up, ms | 7.23, 6.21, 7.84 | 17.50, 19.15, 17.91 |
| Their ratio, with a target of 2 | 1.85, **2.09**, 1.75 | 8.0, 9.5, 6.7 |

The ratio was first 2.1 to 3.2, with the producer in the consumers' JVM. That guess at the cause was wrong: from its own JVM, one run at 812733ae gave 11.50 ms against 3.26, or 3.5.
The broker's collection log showed a marking cycle every 0.4 s. With its header, a chunk of 2 MiB was a humongous object that took a region of 4 MiB, so the cache also used twice its budget.

| Option | Outcome on four busy cores |
|---|---|
| Chunks of 2 MiB less 64 bytes, whose arrays are reused when the store responds | A young collection every 0.4 s, of 8 to 23 ms. The pool could not hold the arrays of all running reads |
| **The same, with the array reserved at the request, which has just evicted one** | A young collection every 1.7 s, of 2 to 3 ms, and no marking |
| Reference counts | Not built: a poll drops its plans without notice. A reader pins a chunk only for each access |

The remaining rise has not been profiled. The median also rises by 0.7 ms, and stock's by 0.3.

One run each of `drain 8` and `drain-untiered 8` at 812733ae moved 8 GiB in 16 partitions:

| Throttle | 5.5% local | Without tiering | Ratio |
|---|---|---|---|
| None | 0.87 s | 11.20 s | 12.9 |
| 273 MiB/s | 1.32 s | 29.85 s | 22.6 |

Two alternating pairs with 4 GiB, 6.2% of it local, on four cores of an overloaded machine at 7d27122e, gave 0.71 and 1.10 s against 8.88 and 8.01 s: ratios of 12.5 and **7.3**. With the throttle, they gave 19.4 and 18.0.

Much of the tiered time is fixed: 3 GiB took 0.54 to 0.90 s at c0094bbd. So the ratio is lower for a smaller broker. A throttle's initial burst lifts it above the 18 that the bytes allow.

The directory store first refused to start without its directory. The fault harness restarted a broker during an outage, which then stopped producers too. Each call now checks the directory.
