# M-8: a slow copy from a stock leader revived deleted keys and aborted records

**Found by:** an independent test of earlier leads.

**Symptom:** A throttled new replica served a key that was deleted, or a record that was aborted, during its copy.

**Cause:** A copy passed every gap, on the assumption that its leader keeps the tombstones and markers that it needs. Stock does not.

**Fix:** Under a stock leader, a copy passes gaps only for `delete.retention.ms`, and then restarts at the next one.

**Test:** `TombstoneReplicationTest.restartsACopyFromAStockLeaderThatOutlastsTheTombstones`.

**Cost:** A copy that always takes longer never ends, until an operator raises the value or a Towline broker leads. A warning says so.

That is open: `KnownStorageBugsTest.copyFromAStockLeaderEndsAlthoughItOutlastsTheTombstones`. Stock's responses are the same whether or not a gap
held a tombstone, so one pass cannot be safe. A second pass over the older records could be, while the follower reads the tail without a gap. It
was not built: stock adds a follower to the ISR as soon as it reaches that tail, and could elect it before the second pass has ended.

**Of the same kind, and open:** Stock counts from the start of the cleaner's pass, so a copy that begins during a pass has that much less time, and can
still keep a deleted key. No response shows when a pass began, so no limit on the copy's duration is safe; this needs the second pass too.
`KnownStorageBugsTest.copyThatStartsDuringAPassOfStocksCleanerKeepsAKeyDeleted`.

**An attempt that failed:** Instead of the time limit, the follower copied the log again until two consecutive copies lacked the same number of records. Stock removes a value
before its tombstone, so equal copies have missed none. In the simulator both tests above then passed, but two histories that are right today failed. With one pass of the cleaner in
each copy, a copy of 10 s had not ended after 500 s. And a follower that crashed after the last gap of its first copy kept the deleted key, since nothing stored says that a copy is
unconfirmed. A fix needs that stored state, and a second pass that removes records in place instead of restarting.

**A second attempt that failed (1221f504):** The follower read the leader's log once *before* the copy, with fetch offsets below the high watermark, and remembered each tombstone. One that this scan misses has already lost its value,
and one that is written later is covered by the time limit. A copy that lacked a remembered tombstone and any later record of its key restarted instead of applying its last response, so there was no race with the ISR.
In the simulator that kept the key deleted without a further fault. With a crash of the follower or an election between the gap and the copy's end, the key returned in both cases. The first record arrived after 40 s instead of under 5 s,
because every throttled copy takes twice as long, and the keys need unbounded memory. Restarting at the gap itself needs no stored state, but a tombstone also disappears when a later value supersedes it,
so by reading, the copy of a busy topic would never end. A complete fix needs the scan's keys on disk until the copy ends, and a leader of any later epoch to verify them against.

**Found by the test of this fix:** With `delete.retention.ms=0`, even a small copy restarted 100 times a second. A copy now has at least 1
s. If stock runs both of its passes within that second, a tombstone can still be missed.
