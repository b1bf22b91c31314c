# D-3: a conversion took incomplete logs for clean

**Found by:** independent tests of operations and of earlier leads.

**Symptom:** An operator moved a damaged partition away, as the conversion's message advised, or a segment was missing. The broker led with
that log, and the other replicas truncated or differed.

**Cause:** The conversion kept stock's clean broker epoch without comparing the logs with stock's checkpoints, and filled every gap as if
compaction had left it.

**Fix:** The epoch is dropped if a partition is absent or ends below its recovery point or high watermark. A gap above stock's compacted
offset, a first leader epoch before the first segment, or an index without its segment leaves the `towline-gap` marker, which survives an
interrupted conversion.

**Test:** `StockConversionTest`: `dropsTheCleanEpochIfASegmentIsMissing`, `detectsAMissingCompactedSegmentByItsIndex` and
`keepsTheCleanEpochOnlyWithEveryPartition`.

**Cost:** A stock follower that copied a compacted log and has not yet compacted it has gaps that look like missing segments. That log
becomes a stray and is fetched again.

**Of the same kind:** A segment in the compacted range that was deleted together with its index cannot be told from compaction.

**Found by the test of this fix:** Those false gaps also made the whole broker register as unclean. Without a compacted offset, a gap after
a segment that has gaps itself now counts as compaction (`keepsTheCleanEpochOfAFollowerThatCopiedACompactedLog`). After a segment without
any, the cost remains.

**After release 0.3.0,** a conversion refuses such a gap instead of marking it (`StockConversionTest.refusesALogThatLacksASegmentAndItsIndex`, `.refusesACompactedLogWithTheIndexOfAMissingSegment`). See [the rule for gaps](../../decisions/storage/conversion-gaps.md).
