# D-563: an unreadable sector stalled a consumer, a partition or every start

- **Found by:** an independent test of the data path's fixes.
- **Symptom:** a consumer stopped before the sector, after 50 started and no completed repairs. In a leader's uncommitted records it stopped all commits. In records that start-up reads, it ended the broker at every start.
- **Cause:** the repair checked only 256 KiB after the failed read's offset. The other two paths treated only invalid bytes as damage, which [D-302](D-302-unreadable-segment.md) had missed.
- **Fix:** the repair checks the rest of the segment. A read error takes the path of invalid bytes, and start-up reads an unreadable block of a partition's segment as zeros.
- **Cost:** a transient read error at start-up cuts the log too. The tail is kept in a stray if it had been synced.
- **Test:** `UnreadableSectorTest`.
