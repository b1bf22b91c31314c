# R-52: An emptied log does not decide between two diverged logs

- **Found by:** an independent check of the fix of [R-46](R-046-emptied-log-waits.md)
- **Symptom:** Two leaders lost power in turn, each with a tail. The third replica emptied its log and lost power. The partition stayed offline.
- **Cause:** The emptied log's epoch was used only in comparisons with that log.
- **Fix:** Deleted records are committed, so a log that has the last of them is committed up to there, whatever its saved high watermark.
- **Test:** `LogComparisonTest.lastEpochOfAnEmptiedLogDecidesBetweenDivergedLogs`
- **Cost:** None.
