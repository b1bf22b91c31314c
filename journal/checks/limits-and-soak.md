# Independent test of the limits, and a soak of one hour

An independent test ran the code at fa8f53d80 as separate processes, on 2 to 4 cores of a heavily loaded machine. So the times here are no measurements.

## Finds

| Find | Runs | Control |
|---|---|---|
| Deleted partitions keep their producer state, and brokers exit without a fault ([R-1130](../bugs/replication/R-1130-removed-replica-stays-reachable.md)) | 2 of 2 | With the topics kept, the live heap stays at 53 to 64 MiB |
| Admitted group state ends the broker that inherits all coordinators ([T-1131](../bugs/transactions/T-1131-inherited-state-exhausts-heap.md)) | 2 of 3 | Passes with half of the state |

**Deleted partitions.** 2,000 Java producers write one record to each of a topic's 48 partitions, and the topic is deleted. In round 24, three and two of three brokers of 256 MiB
exited with an OutOfMemoryError, while `producer_state` reported at most 14 of 26 MiB. With 1,500 producers, the live heap reached 235 MiB.
`FailoverRequests` holds the last 1,000 followed partitions, and discards removed ones only at a mass failover. `ProducerMemory` counts only current replicas.

**Group state.** Three brokers of 256 MiB have 11,500 replicas each, 14 producers and four KIP-848 consumers. 88 groups join together and commit 5,000 offsets each, which takes up to twice each broker's share.
Two brokers stop and start. The third loads 164 to 177 MiB into a share of 32 MiB, and exits with an OutOfMemoryError. In one run, the others then exited in turn.
In the run that passed, the load ended at that moment. Without the consumers, the broker survived with 220 MiB live.
`StateMemory` counts only the partitions that a broker leads, and a load has no bound. One broker also led nearly every partition after 3 of 6 kills of all brokers.

## The soak

Four brokers and three controllers ran for an hour under 105 kills, stops and pauses. One broker and one controller were only paused, and were sampled 21 times.
The load was 7.1 million idempotent records with retention and compaction, 38,722 transactions with an exactly-once copy, classic, KIP-848 and share groups, reassignments, and 5,251 short-lived topics.
Every acknowledged record was read, or superseded in the compacted topic. None was stored twice or out of order in the topic that was checked for that, and no aborted one was visible.

| From minute 10 on | Broker | Controller |
|---|---|---|
| Live heap, MiB | 40 to 66 | 13 to 14 |
| Resident memory, MiB | 360 to 416 | 303 to 347 |
| Threads | 83 to 85 | 45 to 47 |
| Descriptors | 417 to 547, rising | 103 to 140 |
| Disk, MiB | 163 to 283; three topics keep everything | 1 to 6; within the log's retention |

Direct memory was not measured apart from the resident memory. A classic group stalled for about 130 s and 40 s. The first stall followed a leave at a coordinator's move, as in T-40; the second was not traced.
A topic that is deleted while a broker is down stays there as a stray, 622 directories in the hour. Stock 4.4.0 keeps them too.

## Other runs

| Run | Result |
|---|---|
| 11,000 replicas at 256 MiB; five outages of all brokers: kills, also with the controllers, a stop and a pause | Every partition returned unaided, also with one broker absent. 337,908 records verified |
| 10,000 replicas and 12,000 busy connections for each broker at 320 MiB; a pause, a kill, and a kill of all | The survivors closed connections above about 12,850, as documented for 20,000 descriptors. 343,005 records verified |
| 3,500 transactional producers, and 5,000 members in 1,000 KIP-848 groups; a rack killed with the leading controller, paused and stopped | 144,387 committed records verified, and none of 48,123 aborted ones visible. 604 members expired in the pause, because the test's client kept asking a paused broker |
| 11,500 replicas with full `producer_state` and `group_state` at 256 MiB; a kill, and a kill of all | No exit, with at most 145 MiB live. The records were not read back |
| Overload of six brokers by small requests, `acks=0`, `acks=1` or decompression, once each | No leadership moved, and each overload ended with its load |
| Overload by large records, three times | Leaderships moved in two, and returned unaided. Each began with a silence of 600 ms before the controller had evidence of overload, which is documented. So did two of three cold starts of six brokers |

## Leads

- The broker's open files rose from about 210 to 310 in the soak. Its live segments rose from about 226 to 274, and the file cache keeps up to two descriptors for each.
  After a rerun of 390 s, it had 196 descriptors for 184 of its 196 segments, and none for a deleted file. The hour was not repeated.
- After one broker's failure, a coordinator can exceed twice its share. By reading, it then refuses every transactional offset commit.
- With 10,000 replicas, a returning broker joined thousands of ISRs and left them again, in 2 runs.
- Not run: heaps above 512 MiB, combined nodes, one listener for clients and brokers at the connection limit, TLS, and a compaction of a million keys beside full shares.
