# Catch-up beside in-sync replication

## Problem

Every earlier rebalance moved partitions of 10 KB. A follower had one fetch session for each leader, with one request in flight that waited
for the sync of up to 16 MiB. So a move of gigabytes delayed every other partition of that pair of brokers. The leaders took its target for slow and removed it from
their ISRs, and the controller suspected it. That also happened with a throttle of 50 MB/s on a link of 1 Gbit/s, since a throttle allows a burst of one second.

## Options

| Option | Verdict |
|---|---|
| A second fetch session for replicas outside the ISR | A prototype lowered the produce p99 from about 230 to 40 ms on tmpfs. Not chosen: a leader of 0.3.0 closes a follower's other session, and each session still waits for its sync |
| Every replica outside the ISR starts on a second connection | Not built. A restart, or a rebalance of small partitions, would double the connections between all pairs of brokers |
| Requests without a session, for replicas that a first small response shows to be behind | Chosen. It needs no new signal, and works with stock and 0.3.0 leaders |
| I/O priorities of the kernel | Not built. They need a scheduler that honors them, and a journaling file system inverts them at each sync |

A fetch offset acknowledges the records before it, which is why a session waits for its disk. An offset below the leader's high watermark commits nothing and joins no ISR, so
`CatchUpFetcher` sends only those, and need not wait. It returns a replica to the session once that is durable. The replica then stays there for 5 s even if it is behind again, because a stock
leader's poll cannot be interrupted, and a busy partition would otherwise alternate between the two for ever.

The response size follows the responses' delay, as a LEDBAT window does. A fixed size either starves a distant leader or fills the queue of a slow link. The size does not fall while the lag grows,
so the lower priority cannot keep a replica out of the ISR.

A replica in catch-up is not in the session, so it cannot support a [leadership confirmation](leadership-confirmation.md). Where it is electable, the leader asks the controller, as it already did for a throttled one.

## Throttles

A follower that had paused for 1 s shared the leader's throttle equally with the replicas of a running move, and stayed out of the ISR for 15 to 40 s. A queue with priorities would not reach
across followers. An added replica now takes tokens only while the bucket is half full, and a returning one until it is empty.

## Measurements

`bench/data-load bench/workloads/data-move.properties`, with 5 to 6 GiB, on an idle virtual machine with 32 cores. Four brokers have four cores each and share one ext4 volume that is mounted with `discard`.
The quiet p99 was 11 to 14 ms. Each row is one run, and includes the rows above it.

| Change | MiB/s | Produce p50, ms | p99, ms | Other partitions that left an ISR or changed leader, of 12 |
|---|---|---|---|---|
| None (0f3e47b9) | 911 | 15.9 | 116 | 7 |
| Own connections, buffered writes | 820 | 12.3 | 77 | 0 |
| Direct writes, two at a time | 627 | 12.2 | 579 | 0 |
| The same, four at a time (not kept) | 732 | 13.2 | 620 | 1 |
| Direct reads on the leader, and no copy into the follower's cache | 763 | 9.0 | 53 | 0 |
| The same, where the sources delete nothing (an experiment) | 882 | 7.5 | 22 | 0 |
| Deletion in steps, three runs of 6 to 8 GiB | 853, 876, 964 | 8.2, 7.9, 7.1 | 22, 23, 21 | 0 |

The last row's p99 is 2.2, 2.1 and 1.9 times the quiet one. Each move took 7 to 9 s. The copy of the same files through one socket reached 359, 342 and 822 MiB/s in those runs, and at most 940 in any. It goes through the page cache,
which is slow on a machine whose memory is untouched, so it is a weak limit: direct writes alone reached about 2,050 MiB/s. The move itself is no faster than before.

A consumer's cold read of 2.3 GiB/s still raises the produce p99 3.8 to 4 times, and once 16.5 times. Consumers read through the page cache, with its readahead, since several groups can share what they read. Direct reads were not tried for them.

The first guess was that the target's writes cause the remaining delay. Two other causes were larger:

- A cold read alone tripled the produce p50, without any write. This device has a readahead of 8 MiB, behind which every sync queued. The leader now reads with direct I/O unless `mincore` finds the range in the page cache.
- The sources delete each replica when its move ends. Deleting 3 GB stopped a small sync for 47 to 89 ms in a test without brokers. The two p99 values near 600 ms probably have that cause too, but were not traced.

## Deleting in steps

Truncating a file in steps of 16 MiB, with pauses, bounds each discard. But it destroys the content for a `sendfile` in progress, a backup's hard link, or any reader that has the file open, all of which survive an `unlink`.
So `GradualDeletion` unlinks first, and truncates only if the file had one name and the kernel grants a write lease, which proves that no other descriptor exists.
Stock deletes a minute later, which moves the stall but does not shorten it.
