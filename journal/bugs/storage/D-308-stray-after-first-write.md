# D-308: a crash without damage left a stray

- **Found by:** an independent test of the data path, in a run with random crashes.
- **Symptom:** the start logged an error and kept a stray, which held only unacknowledged records.
- **Cause:** recovery takes the records of a log that was empty, and has no entry in the write-ahead log, for an operator's copy. The log's first batch could reach its segment before any entry was durable.
- **Fix:** the first write of such a log waits for an entry. A first batch that bypasses the write-ahead log adds a removal of nothing, which earlier releases read too.
- **Cost:** at most one commit for each empty log's first write.
- **Test:** `LogStoreCrashTest.leavesNoStrayIfACrashFollowsTheFirstWriteOfALog`.
