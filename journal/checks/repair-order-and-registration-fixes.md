# Independent test of the order of repairs, and of failures during the registration

It ran on a7a91168a, on real processes, for about 20 minutes. It covered 70da81abc ([D-1210](../bugs/storage/D-1210-repair-after-evicted-aborts.md), [D-1211](../bugs/storage/D-1211-repair-before-later-damage.md))
and 5ba3e8d5e ([D-1122](../bugs/storage/D-1122-failure-during-registration.md)). "Before" is 498eb3312, which has neither.

## Find: an exact repair undoes the compaction that a later segment's repair imported

Only broker 1 is damaged, in two segments. The earlier one has a flipped bit in a record, and the later one has lost that record's tombstone or abort marker.
Broker 2 has expired the tombstone or marker, and broker 3 still has the record. `log.cleaner.backoff.ms` keeps brokers 1 and 3 from compacting.
The later segment is repaired from broker 2, and then the earlier one exactly from broker 3.

| Case | Result | Partitions | Before | In 0.4.0 |
|---|---|---|---|---|
| A flipped bit in the tombstone. Broker 3 was stopped before it, and its fetch starts the repair | The deleted key returns (ST1) | 10 of 10 | 5 of 5 | 0 of 5 |
| A zeroed range over the tombstone and the batch before it. All replicas are in sync, and both segments are queued | The same | 40 of 40 | 10 of 20 | 0 of 20 |
| The same, but only the later segment is read | The same | 6 of 6 | 3 of 3 | 0 of 3 |
| Such a range over an abort marker, and the producer's next transaction commits | A replica that copies the log returns the aborted record to `read_committed` (TX1) | 10 of 12 | 2 of 6 | 0 of 6 |

With the earlier segment intact, or repaired first, 0 of 25 partitions were wrong.

**Cause.** `RemovedRecords` takes the peer's gap for the earlier segment's unreadable batch, so `SegmentRepair.importCompaction` skips that segment. `restoreExactly` precedes every check and reads no other segment.
The bug predates 70da81abc, whose order makes it certain once both segments are queued. Release 0.4.0 took both segments from one replica.

## What held

| Test | Result |
|---|---|
| D-1210's original case, one run | All 5 partitions were repaired, and `read_committed` returned exactly the 150,100 committed records |
| D-1211, after a move and with damage at both gaps | The key returned in 3 of 3 partitions before, and in none now |
| 600 random logs of values, tombstones and transactions, with 3 to 6 damaged records, headers or ranges each. Two or three replicas, of which one or two compact; no eviction | After 1,540 repairs, each was readable and had the committed values. They missed the find |
| 10 registrations under load in which one or two of three directories were renamed: after a kill, as the last replica, after all brokers' kills, and after moves that the controller did not know | The broker served its other directories, and the ISRs were complete within 3 s of the next start. No record of 23,550 was missing |
| Another program fills one of two volumes during the registration, 2 runs | The other directory was served. Before, the broker exited with 70 (one run) |

## Verdicts

- 5ba3e8d5e holds. 70da81abc fixes both of its cases, and widens the find.
- No changed test is weaker, by reading. Each removed expectation of a failure became a test of the fix, and `keepsACleanEpochWheneverAStartIsKilled` still covers every operation of a start.
- `CompactedRepairTest.repairLog` offers one peer per attempt, so one pass never takes two segments from different peers.
- By reading, no test needs the sort in `RepairQueue`, since that method retries. The two new tests of directories do not cover the exit when the last one fails in `DataPlane.start`.

## Leads

- A successful repair logs `ERROR Cannot repair ... a later segment of this replica must be repaired first`. That also suppresses the message of a later, lasting cause, by reading.
- By reading, the wait for later segments depends on the current `cleanup.policy`, so D-1211 may remain in a topic that is no longer compacted.
- By reading, a repair that waits reads the log up to the later damage at each attempt.
- Not run: a kill during a repair, stock peers, random logs with evictions, a failed metadata directory, and a `metadata.version` without directory assignments.
