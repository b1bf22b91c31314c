# M-9: a stock follower misses a tombstone that its leader expired

**Found by:** independent tests of leads and of mixed clusters. Stock alone does the same.

**Symptom:** A stock broker that was down for longer than `delete.retention.ms` served a deleted key or an aborted record, also after its swap.

**Cause:** A Towline follower copies its log again after a compacted gap. A stock follower appends across the gap.

**Fix:** A Towline leader applies the same rule (`LogCopy`) to the records that it is about to send to a stock follower. In place of a gap
it reports a divergence at offset 0, so the follower copies the log again, and the leader keeps the tombstones for that copy. A follower
that the controller can elect is never restarted. Keeping tombstones for absent followers instead would not bound the log, and would miss a
restored backup and a broker that returns as the other kind.

**Test:** `StockFollowerTest.restartsAFollowerThatLacksCompactedRecords` and `restartsAFollowerThatHasAnAbortedRecordWithoutItsExpiredMarker`.
The original scripts pass with 4.4.0 and 3.9.1.

**Cost:** After an outage of over an hour, a stock follower copies its compacted partitions again, and a new leader epoch restarts that
copy. Stock keeps no stray, and forgets the producers whose batches are gone.

**Found by the tests of this fix:** A restart erased the only copy of records whose segment the leader had lost. And a stock follower passed the fillers
of release 0.2.0, which do not say whether compaction or a loss left their gap. Now every gap of a compacted log requires a new copy, but first `LostRecordScan`
reads the leader's log up to the follower's end. If it finds a filler that compaction does not explain, the leader logs an error and refuses the fetch.
`StockFollowerTest`: `refusesAFollowerThatLacksCompactedRecordsAndHasLostOnes`, `passesNoFillerWithoutAFlag` and
`restartsAFollowerAtAFillerOnlyIfStockHasCompactedItsRecords`. That costs one read of the log and one fetch backoff for each restart. A refused follower stays out of the ISR
until an operator moves its directory away, even if it has only the filler: a Fetch does not show that.

**Still open, with a stock leader:** No Towline process takes part. The follower's files then equal those of a log in which the key was
never deleted and other records were compacted, so its conversion cannot tell. Copying every compacted partition again at the swap would
not help: the leader is as likely to be the replica that missed the tombstone. `KnownBugsTest`, case `stock-follower-keeps-deleted-key`.
