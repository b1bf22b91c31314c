# Independent test of the fixes of repairs, deletions and start-up

It ran on 3551bdf1e, on real processes, for about 20 minutes. It covered 0ad3700ba and 3551bdf1e ([D-560](../bugs/storage/D-560-repair-imports-lost-records.md)),
ef5b32d01 ([T-48](../bugs/transactions/T-048-reused-cached-sequence.md)), 69ce5eff5 ([R-580](../bugs/replication/R-580-one-failure-stops-reads.md)), 42b5f8a45 and 9ff05bc94.

## Finds

Each showed in every run, at least twice, and not without its trigger.

| Find | Steps and result | Cause | In 0.4.0 |
|---|---|---|---|
| Followers discard the only intact copies of a compacted log | An unclean election loses one record, and the elected replica has a flipped bit at offset 5. Both followers restart at offset 0, and the repair finds no source. Reads fail at the damage, and `acks=all` is refused | `LogReplicator.truncate` discards the whole log before the leader has read its own | Both followers keep their logs, and all 30 keys are served |
| A second unclean election loses what both replicas had | The leader fails during that new copy. 22 and 24 of 100 keys are served, and the rest is only in strays | The same discard | 100 of 100 |
| Other records pass for the retry of a compacted batch | Move the log to another directory, and kill the broker. The records are acknowledged with the old offset, and not stored | The move does not save the producer state, which alone has the checksums | Not run |
| DeleteRecords times out after clean stops | With a minimum ISR of 1, stop both followers with SIGTERM, and restart the leader | A broker without leaderships is fenced without `inControlledShutdown`, so `ReadLease` takes it for cut off | Succeeds |
| An in-sync replica lacks a key after an unclean election | It is killed just after it has finished its copy. Or `cleanup.policy` became `delete` after a copy or a move | `mayHaveCompactedFrom` sees a `cleanOffset` of 0, and an outdated high watermark or policy | Not run |

The new copy was undone, which ends the first two finds and reopens the last for every compacted log (D-560). T-48 and R-580 describe the fixes of the other two.
On a rerun, those four cases passed, and all 9 variants of the last lacked the key.

## Runs without a find

| Run | Result |
|---|---|
| 56 kills, stops, pauses, moves, reassignments and elections, with 1 to 3 replicas | 18,155 records, 1,539 deletions, 6,791 retries and 5,549 reused sequences, without a wrong answer |
| Two such runs with one stock broker | 2,802 deletions. Retries were refused or stored twice, and stock served deleted records after its own crash. One directed case repeated such a duplicate, also on 0.4.0, as [documented](../../docs/known-issues.md). The others were not traced |
| Unclean elections after a pass, a move, a copy, a changed policy, or a crash just after a pass | 6 variants kept the key, in 3 runs each |
| DeleteRecords and retention on full volumes, then a kill of the leader | Writes resumed in 3 of 3 rounds. All 2,757 retries and reused sequences got the right answer |
| A former leader that is cut off with a follower or alone, also while one of them stops | In 4 runs, it served no record after an acknowledged deletion |
| 5 earlier reproductions of wrong repairs | All pass |
| DescribeCluster from before the start of 6 new clusters | 18 answers, none an error. This run was not shown to fail without the fix |
| `towline train`, then two commands with `-XX:AOTMode=on` | The cache loads, and both kinds of code caching are off. No second kind of processor was available |

## Review of tests

Removing each fix makes a new test fail, for D-560, T-48, R-580 and N-700. The launcher's test was only read.
**One gap:** with `PeerCopy` reporting reliable gaps for every peer, the simulator's repair tests still pass. They set that flag through `ReliableCopy`, so none checks the rule for stock and out-of-sync peers.

| Changed test | As strict as before? |
|---|---|
| `CompactedRepairTest.keepsTheValuesThatThePeerHasCompactedForDiscardedRecords` | Nearly. It no longer asserts that the peer lacks the key, which is its premise |
| `SegmentRepairTest`, `StockFollowerTest`, `TombstoneReplicationTest` and the rest of `CompactedRepairTest` | Yes. Peers are declared reliable, and one set-up resets the high watermark. The assertions are the same |
| `RetryComparisonTest` | Stricter: an expected failure is now a normal test. The read after a segment's removal has no subject any longer |
| `ReadLeaseTest` | Yes. The expected failure became a normal test, and the remaining case replaces it |
| `MonitoringTest` | Yes. Only the client's settings changed |

## Leads

- A truncation deletes a saved producer state that ends above it. A crash before the next checkpoint should then lose the checksums of compacted batches, as after a move.
- A replica that restarts at a stock leader's start offset drops the state of batches that it had deleted itself. Their retries got `UNKNOWN_SERVER_ERROR` in one random run.
- A stopping leader counts as stopped once it is fenced. It exited before that in both runs, but nothing in `ReadLease` ensures this order.
- Not run: power losses, a repair beside only stock peers, two replicas with a combined sole controller, and a stray of a whole log that does not fit.

## Second test: the fixes of these finds

Another independent test ran on 679d11fd3, on real processes, for about 15 minutes. It covered eab6bea91, 88e6f693a and 27fce22d3.

### Find

**A concurrent DeleteRecords cancels the save of the producer state (RP20, T-48).** After a kill, other records with a compacted batch's sequence are acknowledged with its offset, and not stored.
`RecoveryFiles.saveStateDurably` returns without a save if any removal overlaps its flush, also one at the log's start. Its callers go on: a move deletes its source, and a pass removes the batch.

| A `compact,delete` log with continuous DeleteRecords requests | Wrong answers | Without those requests |
|---|---|---|
| Kill just after a move has logged its end | 6 of 66 moves | 0 of 48, and 0 of 96 under `compact` alone |
| Kill 1 or 2 s after that | 0 of 84. In the 60 at 2 s, 6 saves were skipped, and a later save replaced each | |
| Kill just after a pass, without a move | 2 of 120 passes | 0 of 210 |
| Kill 1 s after a pass | 0 of 60 | |

The documented crash *before* the end of a move also showed, for 2 logs in 3 kills.

### Runs without a find

| Run | Result |
|---|---|
| A sole leader with cleanly stopped followers, 2 or 3 replicas, under a Towline and a stock 4.4.0 controller. It was killed, stopped, killed twice, killed after a move or with its controller, restarted without its metadata, paused, or cut off | All 110 deletions after these faults succeeded, and reads started at the new offset |
| 621 moves of compacted logs, two thirds of the logs with idempotent producers under load, and 69 kills | No record was lost or repeated. All 5,229 retries got their offsets |
| A truncation after an unclean election and a kill 0.3, 1 or 3 s later, with and without later appends | In 9 of 9 logs, the retry got its offset and other records were refused |
| A damaged leader after an unclean election, and a second unclean election, once each | 30 of 30 and 100 of 100 keys are served |
| 37 kills, stops, pauses, moves, reassignments and elections | 11,379 records, 949 deletions, 4,475 retries and 3,657 reused sequences, without a wrong answer |

### Review of tests

With the three fixes removed together, the new tests of each fail.

| Changed test | As strict as before? |
|---|---|
| `CompactedRepairTest.followerRegainsTheValuesThatItHasCompactedForDiscardedRecords` | No, as D-560 says: it is an expected failure, without its move, its crash and its final repair |
| `CompactedRepairTest.keepsTheValuesThatThePeerHasCompactedForDiscardedRecords` | Yes. It asserts its premise again, and the peer counts as reliable. That peer has now truncated, so the test no longer repairs from a diverged log |
| `RetryComparisonTest`, `TombstoneReplicationTest` | Yes. Only their set-ups changed |

### Leads

- The save after a truncation can be skipped in the same way, and so can any save during a deletion by retention.
- A sole leader that applies its fencing and its return in one metadata image skips an epoch, and should then time out DeleteRecords. 4 pauses and 4 cuts did not cause that.
- Not run: power losses, a full disk during the save, transactions during moves, and the documented restart of a successor during a cut.
