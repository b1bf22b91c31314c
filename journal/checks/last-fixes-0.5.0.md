# Independent test of the last fixes of 0.5.0

An independent test ran the build of ecb56711d as separate processes, with stock Kafka where named. It covered 7b112e8ac, 273f4c7b8 and ecb56711d.
It found no regression, and one bug that release 0.4.0 also has.

## Find: the repair of one segment takes a stock peer's loss, although another replica is intact

- **Promise:** a repair [prefers a replica that has every key's last value](../../docs/design/replication.md#disk-failures).
- **Steps:** a compacted partition has the replicas 1, 2 and 3, and broker 2 is stock with smaller segments. Broker 2 restarts without its segment of offsets 2 to 5.
  The leader's segment of offsets 0 to 8 is then damaged, and a consumer fetches offset 0. Broker 3 is intact and in sync.
- **Result:** the leader logs that it has repaired the segment from broker 2, and serves the log without acknowledged keys. It logs no error. Broker 3 keeps the records.
- **Cause,** by reading: the fix of [D-1391](../bugs/storage/D-1391-peer-lost-earlier-segment.md) compares the peers in all damaged offsets only if an earlier segment is damaged too (`SegmentRepair.findOmission`).
  Otherwise they are ranked by the first damaged batch, which both have. Dropping that condition was not tried.

| Case | ecb56711d | Before 7b112e8ac | 0.4.0 |
|---|---|---|---|
| The leader's file is zeroed | 4 keys missing, in 2 of 2 runs | 4 missing | 4 missing |
| It is removed | 4 missing, in 2 of 2 runs | Not run | Not run |
| 4 KiB are zeroed across offsets 0 to 2 | 1 missing, in one run | 1 missing | 4 missing |
| The replicas are in the order 1, 3, 2 | None missing | None missing | None missing |
| Broker 2 is intact | None missing | None missing | None missing |
| Broker 2 is Towline, and the file or 4 KiB are zeroed | None missing | Not run | Not run |

## What passed

| Change | Case | Result |
|---|---|---|
| 7b112e8ac | A removed file whose records the peers have compacted, one run | Repaired, and the broker stays up |
| 7b112e8ac | Two damaged segments beside a stock peer that has lost the earlier one, with controls, 10 partitions | No key is missing |
| 7b112e8ac | Two removed segments, 4 partitions | The wait for the later one logs no error |
| 273f4c7b8 | Two removed segments, the earlier with 190,000 or 210,000 keys | Both are repaired |
| 273f4c7b8 | The same with 210,000 keys, and 1,000 or 210,000 tombstones in the later one | Every record is as before the damage |
| Both | Random transactions and damage in 180 partitions, with 207 logged repairs and 4 kills, in 3 runs | No table is wrong or unreadable, on the damaged broker or on a new copy |
| ecb56711d | A rollback to 4.4.0 with dynamic compaction lags | Both lags are named. With them, stock starts and has all 100 records |
| ecb56711d | A cluster default below the broker's own retention | The only remedy offered keeps all 100 records. The former one still deletes them |

The run that killed the damaged broker logged only one repair, so it says little about a crash during one.

## Tests

One existing assertion changed, in `RetentionCheckTest`, and it is stricter. Each fix has a new test or case. Those were not run without their fix.

## Leads

- Whether equal configs also give the find's different segment boundaries, through time-based rolls or compaction's merges.
- A dependent tombstone beyond the first 200,000, on real processes.
- By reading, a tie between two fallback peers ignores how many records each lacks in the damaged offsets.
- By reading, `RemovedRecords.findOmission` skips the rest of a range if the other replica fails a read, so a peer's loss can then pass.
