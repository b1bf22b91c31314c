# D-14: a missing segment with an abort marker made the records committed

**Found by:** an independent test of suspected bugs.

**Symptom:** A replica that copied the log returned an aborted record with `read_committed`.

**Cause:** The transaction took the outcome of its producer's next marker.

**Fix:** `MissingMarkers` writes a marker into the gap for each transaction that was open there. The saved producer state gives the outcome.
Without one, it is an abort.

**Test:** `MissingMarkerTest`.

**Cost:** Without a saved state, the earlier records of a committed transaction that was open at the gap are hidden. Start-up reads the log
once for each gap.
