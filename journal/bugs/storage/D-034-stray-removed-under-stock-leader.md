# D-34: a follower deleted the only copy of records that stock had lost

**Found by:** a review of every removal of records.

**Symptom:** A stock leader of a compacted partition lacked a segment. A lagging follower that had its records copied the log again, and removed its former log without an error.

**Cause:** Stock serves a lost segment like a compacted one, without a filler. So does a Towline leader that has copied such a log, or has compacted it after its conversion.

**Fix:** Under every leader, `StrayComparison` reads both logs once the copy is complete. The stray stays, with an error, unless the new copy has or supersedes the last record
of each key. It also stays if the comparison fails, or its keys exceed 64 compaction buffers. The first fix compared only after a gap from stock, which missed the second cause.
Marking such gaps instead would miss the logs that release 0.2.0 has copied or compacted.

These ordinary events must leave no stray: a transaction that is aborted during the follower's absence, an election that restarts a copy which has passed the former end, and
retention or compaction during the comparison.

A record of a transaction that is still open supersedes nothing (`keepsADiscardedLogIfOnlyAnOpenTransactionFollowsALostRecord`).

**Test:** `TombstoneReplicationTest`: `keepsADiscardedLogOnlyIfAGapOfItsStockLeaderLosesARecord`, `keepsADiscardedLogIfItsLeaderHasCompactedAGapInWhichStockLostARecord` and `keepsNoStray*`.

**Cost:** One more read of both logs for each buffer of keys, during which the directory's other stray copies wait. A value whose tombstone expired during the follower's
absence leaves a stray and a false error ([D-31](D-031-false-stray-at-a-filler.md)). That takes an absence of over `delete.retention.ms`, and leaves one copy of the log each time.
