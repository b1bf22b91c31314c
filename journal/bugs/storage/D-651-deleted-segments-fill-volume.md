# D-651: a broker does not recover after an operator deletes its oldest segments (open)

- **Found by:** an independent test of runbooks for full disks.
- **Symptom:** An operator stopped a broker whose volume of 250 MB was 80% full, and deleted the oldest quarter of each partition's segments, as runbooks for stock advise. In two starts, the broker did not return to its ISRs. The volume had 241 MB in use, 156 MB of them in strays.
- **Cause:** A log without its first segments becomes a stray and is fetched again. The broker never deletes that stray, so the new copy does not fit.
- **Fix, not built:** Fetch only the missing segments, or remove the stray as the copy replaces it.
- **Test:** `KnownOutageBugsTest.rejoinsTheIsrAfterItsOldestSegmentIsDeletedFromANearlyFullVolume`, expected to fail.
