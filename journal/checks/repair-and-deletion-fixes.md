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
