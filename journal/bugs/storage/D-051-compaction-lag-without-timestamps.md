# D-51: `min.compaction.lag.ms` was ignored for records without timestamps

- **Found by:** an independent test of operations.
- **Symptom:** with a lag of one day, superseded records with timestamp -1 were removed within 10 s. Stock keeps them.
- **Cause:** `Compactor` computed the segment's age from that timestamp.
- **Fix:** it shares `SegmentAges` with retention, which uses the file's modification time. A segment without timestamps that is already compacted delays no pass.
- **Test:** `CompactorTest.appliesTheMinimumLagToTheFileTimeOfASegmentWithoutTimestamps`.
- **Cost:** with a positive lag, each check reads the modification time of each such segment.
