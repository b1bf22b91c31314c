# Independent test of the limits before release 0.5.0

An independent test ran the code at a21d97695 as separate processes, on 8 cores of a shared machine. A proxy limited the links.
It found four failures within [the documented limits](../../docs/reference/limits.md). Release 0.4.0 has each of them. No read-back missed an acknowledged record.

## Finds

| Find | Runs | Controls that pass |
|---|---|---|
| Compaction in several log directories ends all brokers, again after each start | Many keys: 2 of 2. Large batches: 2 of 2 | One directory. Also 4 with many keys, and 4 or 6 with slightly smaller batches |
| Clients on a saturated link close each other's transfers, and almost none completes | Consumers: 3 of 3. Producers: 2 of 2 | Fewer clients; plaintext consumers; stock 4.4.0 |
| A broker that catches up over a slow link exits | 3 of 3 starts | No limit on the link; 1 Gbit/s |
| TLS clients within the connection limit end a broker | 2 of 2 | 10,000 plaintext clients; 10,000 TLS clients beside 100 replicas |

**Compaction.** Each directory has its own thread, all start together, and no pool counts them. The three brokers exit with an OutOfMemoryError, and again about 15 s after a start.
The cause is from reading:

- `KeyTable` grows from 32 to 40 MiB in the batch that fills it, with both arrays live. Partitions of 1.8 million keys end brokers with 8 directories at 256 MiB, or 12 at 512 MiB.
- Produce admits a batch that decompresses to 1/16 of the heap, and `RecordFilter.retainRecords` holds it several times. A Java producer's zstd batches of about 55 MB end brokers with 10 directories at 1 GiB.

**A saturated link.** `TrafficMemory.findCandidates` takes every client transfer of over 100 ms for stalled. Once `client_traffic` is full, each new transfer closes one in progress, whose client retries.
All rows used Java clients and one link of 1 Gbit/s.

| Clients | Record | Heap | Result |
|---|---|---|---|
| 20 TLS consumers | 10 MB | 256 MiB | No record in 15 s. Stock delivers 1,430 MiB |
| 60 TLS consumers | 10 MB | 1 GiB | No record in 30 s |
| 200 TLS consumers | 1 MB | 256 MiB | 78 MiB in 15 s; 127 consumers got nothing. 40 consumers get 1,501 MiB |
| 60 plaintext producers | 10 MB | 256 MiB | No acknowledgement in 70 s, while the link carried 8.5 GB |
| 60 plaintext producers | 10 MB | 1 GiB | 6 acknowledgements in 20 s. Stock gives 203 |

**Catch-up.** One of 10 brokers of 256 MiB is stopped while 400 records of 10 MiB are written, and returns over 300 Mbit/s. It exits with an OutOfMemoryError after 6 s.
`CatchUpFetcher` stops counting a request after 250 ms, so it sends up to four to each leader. Each response holds a whole batch, and `LargeResponseGate` ignores those of up to 12 MiB.

**TLS.** A broker of 256 MiB has 11,000 replicas, and 10,500 clients connect at once. It exits with an OutOfMemoryError. In one run, an established producer waited for 37 s before that.
With 10,000 clients it had 229 MiB live, and served a third of them in 40 s. No share counts connections, and nothing bounds the handshakes in progress: a histogram had 8,469. An idle TLS connection holds about 9 KiB.

## Other runs

Each ran once at 256 MiB, and every acknowledged record was read back once and in order.

| Run | Records | Result |
|---|---|---|
| Three combined nodes and a broker; ACLs up to the refusal, at 132,000; two nodes paused, a snapshot load, and a kill of all | 128,588 | POLICY_VIOLATION at the bound, and 81 MiB live. Each node lists all ACLs |
| 12 log directories, 160 MB/s and four consumer groups; a kill, and a kill of all | 17,188 | No exit. Direct memory reached 144 MiB, and resident memory 699 MiB. Disk use was within 4% of the records' size |
| 20 brokers and records of 10 MiB; a pause of 15 s | 448 | No exit |
| 10,000 TLS clients beside 100 replicas; a kill | 58,106 | All reconnected. Direct memory stayed below 30 MiB |

## Leads

- Each storage thread keeps 1 MiB of direct memory that no share counts, and each directory adds threads. About 24 directories, or a lower `-XX:MaxDirectMemorySize`, may exhaust it.
- `ReplicaFetchers.TOTAL_RESPONSE_BYTES` is 128 MiB at any heap.
- 200 producers of 1 MB records had only a quarter of the link's bytes acknowledged, in one run in which the proxy was also short of CPU.
- A plaintext consumer's cold read holds memory as a TLS one does. One run with a backlog of 300 MiB passed, with two closed connections.
- Not run: heaps above 1 GiB, mutual TLS with certificate chains, metadata filled with quotas or configs, and compaction beside full shares.
