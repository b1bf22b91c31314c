# Independent test of the compaction of evicted aborts, and of two memory fixes

An independent test read ddc733716, bc1561b5a, 35738563b and a8ece0e8d, and ran 101666785 on real processes with the Java 4.4.0 clients and single requests.
Each case ran once unless it says otherwise.

## Find: a compacted log with evicted aborts is never repaired

- **Promise:** a damaged batch is repaired online. This is a regression of [T-1160](../bugs/transactions/T-1160-compaction-loads-evicted-aborts.md), which says only that a repair rejects more copies.
- **Steps:** two brokers with 56 MiB of heap get at least 120,000 aborted ranges in 100 compacted partitions. One byte changes in five partitions of a stopped broker. The other compacts, and the first starts.
- **Result:** the repair refuses the intact replica with `it has lost records that this replica has`. The damaged replica stays in the ISR, never compacts, and as leader answers KAFKA_STORAGE_ERROR at that offset.
  That held for 10 of 10 partitions in two runs. A restart with 400 MiB repaired none of five.
- **Control:** with 400 MiB from the start, 5 of 5 were repaired.
- **Cause:** `RemovedRecords.countUnexplainedKeys` counts an evicted aborted record that the copy has removed as a lost key. No pass can verify the range, since its scan fails at the damage.

## A start after a crash exceeds `producer_state`

The replay evicts nothing, so it loads every abort since each partition's last saved state, which is due after 128 KiB of appends.
After a kill with 0.6 to 1.3 million aborted ranges in 200 to 1,200 partitions, four starts showed 11 to 31 MB in a pool of 5 to 6.7 MB. None of them exited.
A fifth start, with 1,200 partitions and 64 MiB, had no metrics after 12 s, and was not examined.
With 2,000 partitions and 56 MiB, only 78 transactions ended in 120 s and two failed, for a cause that was not examined. The next start showed 20 MB.

## What passed

| Change | Case | Result |
|---|---|---|
| ddc733716 | Two brokers with 56 MiB; 5,639 aborts and 543 commits, each in 200 compacted partitions and with a group's offset. Aborts overwrite and delete committed keys. Markers expire after 8 s, and each broker is killed once | A `read_committed` reader at random offsets got 166,367 records during about 1,400 passes: none aborted, and no committed one missing. Each broker then had every key's last value, and the last read had every group's last offset. The same check fails with `read_uncommitted` |
| a8ece0e8d | Three brokers with 160 MiB take offsets until they refuse, at 198 groups. Two are killed, the third restarts with 80 MiB, and all return | No exit and no wrong offset. With 80 MiB, 18 groups got COORDINATOR_LOAD_IN_PROGRESS until the others returned. All 120 later commits succeeded |
| 35738563b | An append with a timeout of 1,500 ms waits for paused followers across a requested garbage collection | REQUEST_TIMED_OUT after 1.5 s |

bc1561b5a was only read, and showed no fault.

## Tests

By reading, each fix has a test that would fail without it, except for the parts that T-1160 and T-1131 list as untested.
`refusesNewTransactionsWhileTheAbortedOnesOfACompactedLogFillTheMemory` now uses aborts across segments, with the same assertions. No changed test became weaker.

## Leads

- By reading, a repair also fails if only unverified commits supersede the values that the copy has removed.
- After a failover, commits on new connections took up to 1 s each. That matches the hold of `RequestOrder`, but was not examined.
- Not run: a damaged marker after an eviction, topic churn for R-1130, and a retried renewal. It was not confirmed that `__consumer_offsets` evicted ranges in the first case, although it was compacted.
