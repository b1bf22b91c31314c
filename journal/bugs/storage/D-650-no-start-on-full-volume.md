# D-650: a killed broker does not start on a full volume (open)

- **Found by:** an independent test of the data path.
- **Symptom:** After a kill with 10 MB in a write-ahead log whose files had never been larger, and after another program had taken the free space, each start exited with `No space left on device`. After SIGTERM, the broker starts.
- **Cause:** `StartUpSpace.reclaimIfFull` frees only 4 MiB of ballast and the obsolete bytes, and the replay needs 10 MB.
- **Fix, not built:** Keep the ballast and the obsolete bytes together at or above the bytes that the segments still lack.
- **Test:** `KnownOutageBugsTest.startsOnAFullVolumeIfItsWriteAheadLogExceedsItsBallast`, expected to fail.
