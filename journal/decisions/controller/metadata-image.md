# The metadata image

## Problem

Controller and broker need the same state after every batch, and the leader needs two versions of it (pending and
committed). Stock keeps timeline collections in the controller and a second, immutable image in the loader. It
replays each record twice, and its image copies a topic's whole partition map for one changed partition. The goal
was one structure whose cost follows the change: microseconds for a one-record batch, about 20 ms for 50,000
changes, and a heap that leaves a controller under 600 MiB.

## Design

- Partitions were immutable records in a 32-way trie per topic, until they were [packed](../delivery/packed-image.md). Topics are in such a trie, keyed by a
  local slot number, so a partition change leaves the hash tries by name and id untouched.
- A builder owns the nodes that it has copied and changes them in place. `build()` only replaces its owner token.
  The controller therefore builds an image after every operation, and a failed operation needs no undo.
- Nothing tracks changes. `MetadataChanges` compares two images and skips shared subtrees, so a slow broker can
  skip images, and a snapshot load needs no separate path.
- Sets of `slot << 32 | partition` index the partitions by broker and by condition (leaderless, reassigning,
  not on the preferred leader, with ELR). They were B+ trees at first, as in the next two sections; see the last. The broker index covers replicas, so ISR changes do not touch it.
- A transaction is a reference to the image before it, and an abort restores that image.
- The leader passes its pending images to the log follower, and so replays its own records once.

## Measurements

`io.towline.bench.image.ImageBenchmark BROKERS TOPICS PARTITIONS_PER_TOPIC` gives the same bytes to Towline's
image and to stock 4.4.0's `MetadataDelta`, decoding included. Stock's column leaves out its controller's second
replay, which is where its indexes are. Times are medians of 7 runs in ms, Towline / stock, on JDK 25 with G1 and a
3 GiB heap. The 32-core EPYC VM had a load average of 23 to 40 from other work, the two were not alternated, and
single runs were up to five times the median. Only factors of two or more mean anything.

| Brokers, topics x partitions | 300, 1,200 x 100 | 300, 100,000 x 1 | 1,000, 12,000 x 100 | 300, 1 x 100,000 |
|---|---|---|---|---|
| Heap of the image, MB | 18 / 36 | 38 / 67 | 186 / 362 | 15 / 32 |
| Snapshot load | 101 / 83 | 282 / 414 | 1,300 / 671 | 43 / 64 |
| 50,000 ISR changes in topic order | 31 / 47 | 44 / 258 | 81 / 188 | 20 / 1,801 |
| The same in random order | 105 / 393 | 113 / 490 | 161 / 801 | 98 / 1,825 |
| 50,000 added replicas | 83 / 63 | 124 / 324 | 257 / 187 | 106 / 1,885 |
| 1,000 one-record batches | 2.7 / 9.3 | 3.1 / 5.9 | 3.6 / 14.6 | 2.2 / 12,687 |

A one-record batch costs about 3 microseconds at every size. The 20 ms goal was met only for ISR changes, in one huge topic or with
`-XX:+UseTransparentHugePages`, which alone took the first column's snapshot load from 101 to 65 ms, ISR changes
from 31 to 19 ms and added replicas from 83 to 64 ms.

## Wrong guesses and open options

- The expected cost was copying. A profile of the random-order runs has about 5% in array copies and 6% in
  decoding; most of the rest is at the first load of a trie or tree node, which points to cache and TLB misses.
- Snapshot load was expected to beat stock's image and does not. The indexes take 40% of it, and interning
  directory ids 14%. Stock's image has neither.
- Building the indexes lazily, from the difference to the last indexed image, would remove that 40% from every node.
  It was not built: a new leader would then pay for the whole cluster at its first fencing, on the failover path.
  Brokers could skip the indexes without that risk, for about 40 ms at 120,000 partitions.
- Decoding snapshot batches on several threads was not tried. Decoding is 24% of a load.

## Indexes that only append

In a burst the B+ trees were 20% of the controller thread: each changed replica copied a leaf of 512 bytes and its parents, since
the leader builds an image after every request. They were also 40% of a snapshot load. But an index is read only when a broker fails.

`KeyIndex` appends a key to an array that all versions share, each with its own length. A removal only lowers a count. A reader sorts
the keys and drops those that the partition itself contradicts, and the same pass compacts the array once about half of it is stale. A
discarded builder leaves entries behind, so a version claims its next element with a compare-and-set, and copies the array if that fails.

- The first version made that claim for every key. The atomic instruction waits for the allocation's pending stores, and was 16% of
  a snapshot load. Only a builder's first addition needs it.
- The first version compacted at exactly half. Brokers change at the same rate, so all 300 indexes reached that in the same burst,
  the fifteenth, where probes then took 60 to 110 ms. The threshold now depends on the broker id, which spreads the work over
  fifteen bursts. Replaying 24 bursts of 25,000 random moves took 30 to 60 ms of CPU each and 163 to 243 ms for the fifteenth; now the
  slowest after warm-up takes 76 to 120 ms (three runs, busy machine). The probes were not measured again.
- The price: fencing a broker looks up its partitions twice, and a mass deletion pays for the compactions.

With it came in-place edits of the hash tries of topic names and ids, a memo of the last topic, and a cursor in place of nested
streams for snapshots, where iteration had been 43% of the writer. These were not timed one by one. Milliseconds for 300 brokers and
1,200 x 100 partitions, medians in one JVM each on a quiet machine, with huge pages and compact headers:

| | Before | After | Stock | Ratio |
|---|---|---|---|---|
| Snapshot load | 53 | 36 | 46 | 1.3 |
| Snapshot encoding (stock without batches and checksums) | | 17 | 30 | 1.8 |
| 50,000 added replicas | 36 | 21 | 27 | 1.3 |
| 50,000 ISR changes in topic order; in random order | 12; 31 | 9.5; 25 | 20; 340 | 2.1; 13 |
| 1,000 one-record batches | 1.8 | 0.8 | 5.4 | 7 |

On the controller thread (`bench/controller-thread 300 120000`, ns a record, before and after): creating topics 1,015 to 601, starting
reassignments 1,750 to 1,468, completing them 2,929 to 2,513, fencing a zone 1,573 to 1,003. Deleting a topic of 100,000 partitions
went from 39 to 7 ms. Restarting the zone became slower, 40 to 62 ms, which was not profiled.

Snapshot load and added replicas stay below twice stock's image, which has no index and does not intern directories; stock's
controller replays each record a second time for its own, and that is not in the table. A load is 300 ns a partition; before the last fix it was about 40%
decoding, a third the indexes and a fifth interning. Decoding on other threads could save at most that 40%, which is 15 ms of a
restart of 840 ms, and was not built. Nor was one builder for all requests of a batch: it would save the copied trie paths, about a
quarter of the 1.1 KB that the controller thread allocates for a record, but needs a replay to undo a failed request.
