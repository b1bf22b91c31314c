# Q-54: the plan of `quorum recover` omitted a zeroed sector

- **Found by:** an independent test of the fix of [Q-33](Q-033-flipped-bit-as-torn-tail.md).
- **Symptom:** the dry run printed no `Damaged:` line for a sole voter, and `--execute` then refused.
- **Cause:** only the start-up compared the log's end with the stored commits.
- **Fix:** `DirectorySummary` compares them too, also for each directory in `--compare`.
- **Test:** `DamagedDiskTest.summaryReportsAZeroedSectorBelowACommit`.
- **Cost:** none. A damaged sole voter still needs a backup.
