# D-53: a restored marker lost its producer epoch and coordinator epoch

- **Found by:** an independent test of storage.
- **Symptom:** DescribeProducers gave epochs 0 and 0 on a replica that had copied the marker, and 1 and 2 on the leader.
- **Cause:** `MissingMarkers` wrote the epoch of the transaction's last batch, and coordinator epoch 0.
- **Fix:** it writes the epochs of the saved state, unless a marker after the gap has set them. A replica then learns them from that marker.
  The epochs of a marker that was written after the last saved state are lost with its segment.
- **Of the same kind:** a conversion (`GapMarkers`) now takes both from stock's snapshot at the end of the gap.
- **Test:** `MissingMarkerTest.restoresTheProducerEpochAndCoordinatorEpochOfAMarker`.
- **Cost:** none.

**After release 0.3.0,** a conversion writes no marker. See [the rule for gaps](../../decisions/storage/conversion-gaps.md).
