# D-152: another program that takes all free space can end the broker

- **Found by:** a fault test of the [reserve](../../decisions/storage/free-space.md), on real processes.
- **Symptom:** a write fails with `No space left on device`. The log directory goes offline, and the broker exits if it was the last one or holds the metadata.
- **Cause:** the reserve limits only the broker's own appends. Records that it has accepted still need space in their segments, and so does each checkpoint file.
- **Fix:** `RetryingDisk` repeats a write, creation or rename that lacks space, first with bytes of the ballast and then until it succeeds. See [full volumes](../../decisions/storage/full-volumes.md).
- **Cost:** a blocked directory stays online, and delays what a stalled one delays. A shutdown ends the wait, and the broker then exits with status 70.
- **Tests:** `FullVolumeTest.writesItsSegmentsFromTheBallast`, `.blocksACheckpointUntilTheVolumeHasSpace` and `.endsABlockedCheckpointForAShutdownWithoutALoss`.
- **No fix is possible** for a lack of space that only a sync reports: the kernel may have dropped the pages, so it is a failed disk.
