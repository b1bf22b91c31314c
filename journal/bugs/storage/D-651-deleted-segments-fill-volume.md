# D-651: a broker does not recover after an operator deletes its oldest segments

- **Found by:** an independent test of runbooks for full disks.
- **Symptom:** An operator stopped a broker whose volume of 250 MB was 80% full, and deleted the oldest quarter of each partition's segments, as runbooks for stock advise. In two starts, the broker did not return to its ISRs. The volume had 241 MB in use, 156 MB of them in strays.
- **Cause:** A log without its first segments becomes a stray and is fetched again. The broker never deletes that stray, so the new copy does not fit.
- **Fix:** while the directory is low on space, `IncompleteStrays` compares the segments of a stray that has a filler for lost records with an in-sync Towline replica, and deletes each one whose bytes are all there.
- **Rejected, by reading:** a comparison with the new local copy needs no network, but each partition needs the space for a segment twice, so the copies can wait for each other. Fetching only the missing segments would also have to rebuild the producer state.
- **Cost:** the compared segments are read from that replica twice, the first time without a throttle. Until they are fetched again, their records have one copy less.
- **Tests:** `FullVolumeRecoveryTest.rejoinsTheIsrAfterItsOldestSegmentIsDeletedFromANearlyFullVolume`, and the two there that keep the stray. In `field/full-disk-oldest-segments-deleted`, the broker returns with 213 of 250 MB in use, 7 MB of them in strays.
- **Open:** a segment stays if the other replica has compacted it differently or expired it, or is stock. That is [D-151](D-151-stray-without-space.md)'s limit.
- **Expected to fail:** `FullVolumeRecoveryTest.rejoinsTheIsrOfStockReplicasWithoutTheSpaceForASecondCopy`.
