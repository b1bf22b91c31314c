# D-41: losing every synced segment raised the start offset

- **Found by:** an independent test of storage fixes, as a lead. It reproduces in the simulator.
- **Symptom:** after a crash, a broker lacked all segments below its recovery point. Once it led, its followers deleted those records without a stray.
- **Cause:** the fix of [D-33](D-033-missing-first-segment-spreads.md) wrote a filler only before a segment that starts below the recovery point.
- **Fix:** the filler ends at the recovery point, and the write-ahead log is replayed after it.
- **Test:** `LostSegmentEpochsTest.keepsTheStartOffsetIfOnlyUnsyncedSegmentsRemain`.
