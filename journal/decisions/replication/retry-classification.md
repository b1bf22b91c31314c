# Telling a retry from other records

## Problem

kafkajs, kafka-python, Sarama and franz-go can send other records with a stored batch's sequences, which stock confirms and drops
([T-1](../../bugs/transactions/T-001-reused-sequences.md), [T-48](../../bugs/transactions/T-048-reused-cached-sequence.md)). The guards of 0.3.0 took a later
timestamp for other records, with exceptions by client name and Produce version. So a valid retry with a renewed timestamp got OUT_OF_ORDER_SEQUENCE_NUMBER if it was a
producer's first batch, or if its batch was deleted. Stock 4.4.0 confirmed both.

## Rule

A batch with the producer id, epoch and sequences of a cached batch is its retry, unless their records are known to differ. `RetryClassifier` applies that to every client.

Timestamps remain where no records can be compared:

- **Outside the cache,** stock refuses every batch. Towline confirms one only if it can be an unchanged copy. Dropping that condition would lose a restarted producer's records
  where stock does not. Refusing all of sequence 0 there would duplicate a conforming producer's late retry (`LateRetryTest`). So `BatchFingerprints` stays.
- **Once the stored batch is unreadable,** a later timestamp marks a new send of franz-go and kafka-python, whose retries keep theirs, and makes a batch of kafkajs undecidable.
  The first version of this rule confirmed equal records there, and so lost a new send ([T-72](../../bugs/transactions/T-072-retry-of-deleted-batch.md)).
- **kafkajs** cannot recover from a sequence error, so its other records are stored. Their timestamp tells them from a delayed request.

## When the checksum is computed

For a batch of 150 records and 16.6 KB, the checksum took this CPU time in µs. These are the ranges of three rounds of 10,000 after a warm-up, on a busy machine.

| None | LZ4 | Snappy | Zstandard | gzip |
|---|---|---|---|---|
| 5.7 to 7.9 | 7.5 to 10.2 | 16.7 to 22.1 | 24.6 to 31.1 | 33.4 to 40.9 |

| Option | Result |
|---|---|
| In the leader's validation, for some clients (0.3.0) | Lost at each election, and beyond 10,000 producers |
| At each append, on every replica | Not built: by those times, 0.3 to 2.5 cores for each GB/s of records on each replica. Followers otherwise decompress only a producer's first batch |
| Before the start offset advances, while the fetch waits | Not built: replication would wait for up to five random reads for each idle producer |
| After a cached batch is deleted | Built in 0.4.0, with a reader that kept descriptors of removed segments. A crash before its reads lost the checksums ([T-48](../../bugs/transactions/T-048-reused-cached-sequence.md#a-crash-after-a-deletion)) |
| **On a disk thread, before a cached batch is deleted or compacted** | Chosen. Appends and replication compute nothing, because an active producer's batches leave the cache first. Only the deletion waits |

`RecordDeleter` advances the start offset once `BatchChecksummer` has read the batches, so one entry of the write-ahead log has the checksums and precedes the removal. A compaction reads them and saves them in `towline-checksums` before its pass.
A checksum takes 16 bytes, in row -10 of the producer state, which 0.3.0 ignores. The start state carries it to new replicas.

A replica has no checksum if it copied the batch after its compaction, or if stock or 0.3.0 deleted the batch.

The comparison now runs only when the classifier asks for it. That removes a lock acquisition and a CRC32C of all records from each append of other clients than Java and librdkafka.
Those two now pay one comparison for each retry, without a disk thread if the stored batch is in memory and identical.

## Evicted producers

See [T-21](../../bugs/transactions/T-021-evicted-producer-retry.md).

## Check

A proxy dropped the first response to each of three batches, with and without DeleteRecords before the retry, under both timestamp types. Java, librdkafka 2.14,
kafka-python 2.3.0 and kafkajs 2.2.4 each got the original offsets, and nothing was stored twice. Sarama and franz-go were not run.
