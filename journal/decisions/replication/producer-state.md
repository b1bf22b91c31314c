# Producers that a partition does not know

## A first batch above sequence 0

The producer's state may have expired, or its earlier batches may still wait on a former leader. Stock accepts the batch, so
the earlier ones expire. Towline remembered refused first batches, which missed those sent to another broker, never forgot
them, and ignored the topic.

| Answer | Java 4.4.0 | librdkafka |
|---|---|---|
| OUT_OF_ORDER_SEQUENCE_NUMBER | For the oldest batch: a new epoch, and all are resent | For the oldest batch: fatal. Otherwise a new epoch |
| UNKNOWN_PRODUCER_ID | A new epoch | Fatal for a retry. Otherwise a new epoch |
| A retriable error | Retries the oldest unresolved batch first, unchanged | Drains the partition, then does the same |

So a retry proves that no earlier batch is in flight. The first attempt gets NOT_ENOUGH_REPLICAS, which causes no metadata
refresh, and the second is accepted. An expired producer pays one retry backoff. Java, librdkafka 2.14, kafka-python 2.3.0 and
kafkajs 2.2.4 continued in order after an expiry.

The first idea was to refuse every producer id above the highest one that the partition had forgotten. Ids come from blocks
for each broker, so they are not ordered in time, and a producer legitimately continues on a re-created topic.

## Memory

At `-Xmx256m`, 51e5617 exited after 1,860,608 producers had each written one batch.

| Option | Verdict |
|---|---|
| Refuse new producers while full | One client blocks all new producers for a day, and followers cannot refuse |
| Evict after a minimum idle time | Stores a late retry again. Some clients retry without a time limit |
| Evict, and search the log for an unknown producer | A scan for each one, and retention and compaction remove the evidence |
| **Evict, and keep bounds on the evicted ids and timestamps** | 32 bytes for each partition. Chosen |

A retry repeats its id and timestamps, so a batch outside the bounds is new. One inside gets an error that clients report. No clock
is compared with another. The price: after an eviction, a new batch with an id in the range and an old timestamp is refused too.
A client that assigns new timestamps to a retry is not covered.

With the same heap, the new code opened that directory in 10 s, took 4.1 million further producers with a restart in between,
and refused the first producer's retry both times.

## Deleted records

A replica rebuilt its state from the log, so after retention or DeleteRecords a new or restarted replica stored a retry again.
A checkpoint now saves the state whenever the start offset has moved, and a leader sends the state of the deleted records with the
OFFSET_OUT_OF_RANGE that restarts a follower. Appending empty batches would have moved the end offset. DescribeProducers
describes the log end, which may be truncated.

Saving at the next checkpoint was too late. In a fault run, retention deleted a producer's last batches, all brokers were killed
before they had saved the state, and the producer's retries, about 100 s after its first attempts, stored 157 records again.
The earlier test had requested a checkpoint before its kill.

| Option | Verdict |
|---|---|
| Sync the state file before each removal | Followers and DeleteRecords remove on threads that do no I/O |
| Log the state at the end offset | A truncation or a lost tail invalidates it |
| **Log the state at the new start offset, ahead of the removal** | No further sync, and it describes only committed records. Chosen |

## Eviction as built

The state takes 160 to 256 bytes for each producer and partition, and at most a tenth of the heap. From three quarters of that, the
partitions with the most state evict their least recent producers, and the broker logs a warning. Such a partition keeps the range of
the evicted ids and their latest record timestamp, and refuses an unknown producer's batch that lies within both. A producer with
current timestamps continues; one that writes old timestamps may need a restart, which gives it a new id.
