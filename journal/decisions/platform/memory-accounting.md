# One accounting of memory, and traffic classes

## Problem

At 51e5617 one client could end a node. Each bound had its own constant and counted other bytes than were held: request frames but
not their decoded form, 256 MiB of Fetch responses and a million session partitions whatever the heap, and nothing for other responses
or for decompression. A full budget closed whoever asked next, which was the healthy client. All eight cases of `HeavyClientTest`
fail at that commit, five of them because a node exits.

## Design

`ResourceBudget` gives each owner a share of the heap. Three general mechanisms replace checks in each API.

- **The decoder** charges each list element for itself, its handler's state and its response element: 512 bytes. That figure is an
  estimate from the objects of a Fetch partition, not a measurement. `EveryApiOverloadTest` checks that it suffices at `-Xmx256m`.
- **The encoder** reserves each chunk before it allocates it. Handlers describe a repeated resource once and share the result, so
  repetition multiplies only encoded bytes, and the response still has one entry for each entry of the request.
- **The same meters measure work.** Past a threshold they throw, the connection moves to a bulk event loop, and the step starts again.

| Question | Rejected, and why | Chosen |
|---|---|---|
| A full pool | Waiting, as stock's request pool does. Incomplete frames that all wait deadlock, unless each reserves its declared size, which a client can do with 4 bytes | Eviction by bytes times stall time. Evicted bytes count as free at once, up to a quarter of the limit |
| What is a stall | Time since the last byte: one byte a second defeats it | Time since the last response |
| Large requests | A worker pool. Every handler assumes its connection's thread | Move the connection, as the quorum already did |
| Repeated elements | Removing them in the codec, which changes responses | Share results |
| Small requests | 8 KiB exempt for each connection: 800 MB at `max.connections` | Round down to 2 KiB, so that they touch no shared counter, and bound connections by the heap |
| LZ4 and Snappy | The libraries' streams, which allocate what the data declares | One block at a time into a buffer of the thread |
| Compaction of a huge batch | Streaming it: not built | Refuse batches above 1/16 of the heap |

None of the rejected options was built.

## Responses that follow the state

A request of 20 bytes can list all groups, so the decoder's charge does not cover its response ([N-362](../../bugs/network/N-362-responses-exhaust-heap.md)).
The rule is that a thread holds at most one such object that is not counted. `HeapSizes` measures any message by its record components.
The transport counts each response when its handler passes it on, and `Responses.countResult` counts each part that a coordinator computes. Only the chosen option was built.

| Option | Why not |
|---|---|
| An estimate in each handler, before it builds the response | One guard for each API, of which a new one lacks its own. Metadata keeps that, because one response can take most of the pool |
| A queue that admits a few such requests at a time | A listing waits for other brokers, whose queues can be full of listings that wait for this one. One unconfirmed partition would delay every OffsetFetch |
| The encoded size | It is about a quarter of the objects' size, and a part of a response has no codec |

A coordinator refuses with COORDINATOR_LOAD_IN_PROGRESS once results and other requests hold three quarters of the pool, which leaves the rest for encoding.
Clients retry that error at the same broker, and only for the refused groups.

## Saturated links

"Time since the last response" closes every transfer shortly before its end once the clients' transfers exceed the pool and each takes over 100 ms ([N-1331](../../bugs/network/N-1331-consumers-evict-each-other.md)).
A client's transfer is now active while it has advanced within 5 s and is younger than 30 s. One run each, at `-Xmx256m`, with Java clients on a link of 1 Gbit/s:

| Rule | 20 consumers of 10 MB | 200 consumers of 1 MB | 4 fast consumers beside 200 readers of 54 kB/s | 60 producers of 10 MB |
|---|---|---|---|---|
| Close the oldest | Nothing | 127 got nothing | Served at once | Nothing |
| A Fetch never closes an active transfer | The link's rate, none closed | The link's rate, none closed | One got nothing in 15 s | Not run: unchanged |
| It waits at most 5 s, and the youngest active transfer is closed first ("Let a Fetch wait instead of closing an active transfer") | The link's rate, none closed | The link's rate, none closed | Served after 5 s | 178 records in 30 s, 53% of the link's bytes |
| No wait, and the youngest is closed first | Nothing: the youngest were below 100 ms | 651 MiB in 25 s | Not evaluated | Not evaluated |
| Chosen: also exempt the oldest, up to half of the pool | 782 MiB in 15 s, 180 closed | 1,044 MiB in 25 s, 1,371 closed, one got nothing | Served at once | 171 records in 35 s, 1,003 closed |

The waiting Fetch is the most efficient, but it failed three cases of `HeavyClientTest`: a new connection got an empty response beside connections that had stalled for 500 ms.
That is the protection against stalled readers, so the design was rejected.
Pausing the reads of producers would use the whole link. It was not built: it needs a reservation of each frame's declared size, which the first table rejects.

## The shares and the replicas

The pools have 79.7% of the heap. The metadata and the replicas of the fullest broker have the other fifth ([N-360](../../bugs/network/N-360-admitted-replicas-exhaust-heap.md)).
A share of their own for replicas would have needed a sixth of the heap to admit 10,000 at 256 MiB, and so smaller traffic pools and a smaller largest batch.
With the common limit, 1 GiB admits 1.2 million partitions on 1,008 brokers, or 49,000 replicas on each of three. `share_read_ahead` took its 1/64 from `fetch_sessions`, the one pool whose exhaustion refuses nothing.

The sum leaves nothing for the collector, or for the pools that may exceed their limit. It relies on traffic being partly outside the heap, and on not all owners being full at once.
`FullStateOverloadTest` fills the replicas, the groups and the transactional ids, and then the traffic, at 256 MiB.

## The cost of separate event loops

`bench/data-load data-small`, 3 brokers on 4 processors each, CPU of all three in µs for each record, with its replication and one
consumer. Three alternating runs. The candidates also contain other changes, such as leadership confirmation.

| Event loops | 5,000 records/s | 30,000 records/s | Records/s with 200,000 offered |
|---|---|---|---|
| 51e5617: 2 shared | 256, 245, 248 | 96, 84, 90 | |
| a7fcea8: 2 for clients, 1 for the cluster | 246, 285, 268 | 95, 102, 107 | |
| Second machine, whose host was contended. 51e5617 | 369, 295, 272 | 102, 104, 104 | 163,000, 215,000, 211,000 |
| 325c012: 2 and 1 | 301, 317, 286 | 121, 120, 106 | 215,000, 226,000, 219,000 |
| 325c012: 1 and 1 | 307, 266, 279 | 91, 104, 86 | 151,000, 132,000, 126,000 |

**The aim of no added CPU is missed:** the medians rise by 2 to 16%. With the old number of threads they do not, so the third thread's
wake-ups are the cost, not the accounting. That variant loses a third of the highest rate, so it is not the default;
`towline.network.threads=1` selects it. Rates above 200,000 include a backlog. Large batches are unchanged: 370, 405 and 402 MiB/s
before; 362, 447 and 409 after.

[heavy-clients.md](heavy-clients.md) has later figures, and a producer's latency beside each load.

## A failing test for each row

System tests ran one at a time against the build of 51e5617. The tests of L1, L2 and L10 were copied into a checkout of that commit, with the older
signature of `LogStore.open`, and for L10 with the simulator's check of disk calls under a lock. All pass now.

| Row | Test | Failure at 51e5617 |
|---|---|---|
| L1 | `LogStoreTest.cachesNoMoreOfARequestThanItsOwnBatch` | `expected: 9072 but was: 909000` |
| L2 | `LogStoreTest.completesACheckpointWhileTheDeletionOfAFileIsBlocked` | `Expecting <FutureTask[Incomplete]> to be completed within 20S`, in both cases |
| L3 | `UnreadFetchTest.sendsAFollowerFullResponsesWhileConsumersDoNotRead` | `expected: 5000360 but was: 1000072`: one batch per round trip |
| L4 | `HeavyClientTest.servesOthersWhileFetchResponsesAreUnread` | The broker: `Unexpected exitStatus=3`, `OutOfMemoryError: Java heap space` |
| L5 | `HeavyClientTest.refusesBatchesThatExpandBeyondTheLimit` | `EOFException`; the broker logs the same `OutOfMemoryError` |
| L6 | `HeavyClientTest.refusesADeleteAclsWithManyOverlappingFilters` | The controller: `Unexpected exitStatus=3`, `OutOfMemoryError` |
| L7 | `HeavyClientTest.refusesADescribeConfigsWhoseResponseExceedsTheMemory` | The same |
| L8 | `HeavyClientTest.servesOthersWhileRequestsAreIncomplete` | The healthy producer: `SocketException: Connection reset` |
| L9 | `ManyProducersTest.survivesAndRestartsWithMoreProducersThanItsHeapHolds` | The broker: `Unexpected exitStatus=3`, `OutOfMemoryError` |
| L9 | `DataDirectoryTest.servesMorePartitionsThanItHasDescriptorsAfterTheirDirectoriesWereMoved` | `NoSuchFileException` for a partition; the broker has halted with `Too many open files` |
| L10 | `ReplicationTest.truncatesEvictedRecordsWithoutReadingThemUnderTheReplicaLock` | `Broker 1 used its disk under a replica's lock` |

## Soak

`bench/overload` with `soak`, at `-Xmx512m`. A first run of 51 minutes grew on every node. Class histograms and the code showed two causes:

- **Brokers, a leak.** Eviction removed producers through an iterator, which never shrinks the hash table. Each partition kept the table of its peak
  size, uncounted. The first guess, segment indexes, explained a sixth of the growth.
- **Controllers, bounded.** The log's tail filled toward 32 MiB for hours. Committed batches now leave it after 5 to 10 minutes.

Both builds then ran for 120 minutes side by side on a busy machine, with retention on every topic. Each served 36,000 skewed requests, 7,200 created and
deleted topics, 72,000 short-lived Java producers and 14 million producer ids. No record failed and no node exited. Mean live heap after a full collection, in MiB:

| Minutes | 10 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
|---|---|---|---|---|
| Controllers, c9d646a2 | 13.7, 12.3, 12.3 | 15.0, 14.0, 14.0 | 16.7, 16.1, 16.2 | 18.1, 18.4, 18.4 |
| Controllers, with both fixes | 13.1, 11.3, 11.5 | 13.1, 11.3, 11.5 | 13.1, 11.5, 11.6 | 13.1, 11.4, 11.6 |
| Brokers, c9d646a2 | 83, 80, 80 | 86, 81, 81 | 83, 82, 84 | 84, 83, 84 |
| Brokers, with both fixes | 85, 81, 79 | 80, 75, 75 | 76, 74, 76 | 78, 79, 77 |
| The same without `byte[]` | 48.0, 45.4, 45.6 | 43.3, 40.6, 40.7 | 43.3, 40.7, 40.9 | 43.8, 41.1, 41.3 |

A broker's samples range from 62 to 92 MiB as its batch cache fills and drains, which the last row excludes. The remaining 0.5 MiB an hour is mostly `long[]` and
`int[]`. It matches the indexes of ten partitions that were still growing toward their retention size. Open files rose from about 195 to 212.
A run of 19 minutes with ten times the churn had the controllers between 14 and 17 MiB after the first five.

## What failed

- The first encoder doubled one array. A refused DescribeConfigs copied over 100 MB at a time, and the producer's p99 was 357 ms on a busy
  machine. With 64 KiB chunks it was 26 ms there. One run each.
- Responses of up to 2 MiB were first encoded on the shared loops: 921 ms beside 3,000 unread fetches, and 141 ms with 512 KiB. That
  was measured together with the chunks.
- A batch was counted as read and again as encoded, against the cluster's share, which is half of the share that admitted it. A large
  batch could have been accepted and never replicated. Found by arithmetic, not by a test.
- The generated test found a forwarded response that fitted the controller's memory while its Envelope did not. The controller closed
  the connection, and the broker waited 15 s for the outcome.
- It later failed once: forwarded requests in progress, which cannot be evicted, filled 15/16 of the share, and a request of 500 KB was
  refused. Holders of up to 1/16 of the share could use that much; now only those of up to 2 MiB can, though enough of them still
  have that effect. The test had overlapped its shapes, so that its "largest" request was only what fitted at that moment. It now
  finds each largest request alone, and then sends it together with those of the two previous shapes. Its search had also stepped from the
  whole share to 3/4, below the allowed 7/8; the second step is now 86%.

## Not solved

- A flood younger than 100 ms has no stalled connection, so a request as large as the flood's is refused meanwhile.
- Segment indexes are on the heap and not counted: 1.25 MiB for each GiB in segments of up to 64 MiB, and 40 to 80 KiB for a larger segment.
- The MBeans of a replica take 3 KB, which the limit on replicas omits.
