# D-28: compaction gaps make a swapped broker unclean

**Found by:** an independent test of the fix of [D-3](D-003-conversion-of-incomplete-logs.md), which caused it.

**Symptom:** Partitions whose last in-sync replica was swapped stay offline until their other replicas return. Nothing is lost.

**Cause:** A stock follower that copies a compacted log starts a segment at its next batch, so a gap can fall between two segments, above its
own compacted offset.

**Why the files do not decide it:** A segment that was deleted with its indexes and snapshot leaves the same files. Stock names the snapshot of a roll
after the new segment, and no index records where its segment ended. Its producers can prove that a segment existed, but not that none did, since
a segment may have only records without a producer. A complete log should lead at once, and an incomplete one would make the other replicas
differ or truncate. The topic's `cleanup.policy` does not decide it: a compacted topic can lose a segment too.

**Of the same kind:** Such a gap also aborted the transactions that spanned it, which [D-29](D-029-gap-aborts-committed-transaction.md) fixed.

**Fix:** By [the rule for gaps](../../decisions/storage/conversion-gaps.md), such a gap is compaction if the topic is compacted. Otherwise the broker refuses to start until an operator accepts it. It keeps its clean epoch in both cases.

**Test:** `StockConversionTest.keepsAWholeCopyOfACompactedLog` and `MissingSegmentSwapTest`.
