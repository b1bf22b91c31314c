# Independent test: producer state, retries, lost segments and racks

This independent test read f33181ba, 83c2248a, 7031bc39, ab513b35, 78b257ac, 7aed2084, cd00f228 and 5ec3da70, and ran the likeliest failures on real processes, on four shared cores.
Each case ran once unless a count is given.

## Finds

| Bug | Before the fix | Controls | After the fix |
|---|---|---|---|
| [D-140](../bugs/storage/D-140-refusal-without-election.md) | kafkajs got an error in 2 of 2 runs. One lost 1 of 8,862 acknowledged records and stored 3 twice; the other stored 1 twice | No Produce error on 0.3.0, on stock 4.4.0, or with a complete state | No error, loss or duplicate in 3 of 3 runs |
| [D-141](../bugs/storage/D-141-distance-counts-in-mean-latency.md) | Seen in the brokers' logs, and shown by a unit test. It took no partition offline | A near follower with the same excess latency is not slow | The unit test passes |

## Without a find

- **Copies.** 400 partitions with deleted records moved from stock to three Towline brokers under idempotent librdkafka, and all three then crashed. Every record was stored once and in order.
  The move delayed writes for longer than on 0.3.0: at most 5.5, 5.3 and 4.1 s against 2.1, 2.8 and 1.5 s, on an overloaded machine. The merges of the producer state took about that long.
- **Retries.** Five cached batches, deleted or compacted (with gzip and LogAppendTime), were retried with renewed timestamps. Each got its offset on the leader, on a follower, after a crash of both,
  on a copy by 0.3.0 after its upgrade, and on a new copy. Other records with those sequences were refused, except without a checksum ([T-48](../bugs/transactions/T-048-reused-cached-sequence.md)):
  on copies that descended from 0.3.0, and after a crash that closely followed a compaction.
- **Lost segments.** The documented remedy worked under Towline and stock 4.4.0 controllers, with one and three replicas, with every replica damaged, and under a 3.9.1 controller at `metadata.version` 3.6.
  No damaged log led before it. `towline checkpoint` refuses a rollback until the remedy, and stock then serves the other segments.
  At 3.6, the config alone lets the damaged log lead although its followers are complete; its lost record returns when one of them leads.
- **False lost segments.** Twelve `kill -9` of a sole replica during retention and compaction of 36 partitions left none offline.
- **Three racks, one 70 ms away, of which two are lost.** No partition was offline and no record lost in 12 runs before the fix of D-141 and 3 after it. So the earlier run with 4 of 12 offline was not reproduced.
  With 12 busy loops on the same cores, partitions were under-replicated in 4 of 5 runs, in up to 91% of the samples, from missed heartbeats and slow followers. A loss of two racks at such a moment would have that result.

One observation has no known harm since D-140's fix. After all replicas had crashed soon after retention deleted records without a producer id, each of them counted its state as incomplete,
since an empty state has no file. They then request each other's state after every restart, for `producer.id.expiration.ms`.

Not run: Sarama, franz-go and kafka-python, transactions against the new refusal, and the eviction of producers.

## Changed tests

| Commit | Change | Verdict |
|---|---|---|
| f33181ba, 83c2248a | Tests of described positions register their peers as stock | As strict: a Towline peer would hide what they test |
| f33181ba | D-67's expected failure was replaced by `StartOffsetLookupTest` | Acceptable, but no test follows that retry up to its response |
| f33181ba, 83c2248a, 78b257ac | Expected failures became regression tests | Stricter |
| ab513b35 | `refusesEqualRecordsOfKafkajsWithTheSequenceOfADeletedBatch` was deleted | **Weaker.** The behavior changed deliberately and is a known issue (T-72), but no test recorded it. It is now an expected failure |
| ab513b35 | Expected failures of T-48, T-56 and T-72 moved to regression tests; client flags became profiles | Stricter, or equal |
| ab513b35 | `ProducerStatesTest` expects 75 surviving entries, not 100 | Justified: evicted positions take a quarter of the memory |
| ab513b35 | The test of a 0.1.0 follower, and T-21's real-process case, were deleted | Justified: the first is unsupported, and the simulator has the second |
| cd00f228 | Tests of lost segments allow unclean elections | As strict about the served log. New tests assert the refusal and its remedy |
| cd00f228 | The black-box case of a lost marker accepts the loss first | It asserts the refusal, the remedy and the original outcome |
| 5ec3da70 | Only additions | |
