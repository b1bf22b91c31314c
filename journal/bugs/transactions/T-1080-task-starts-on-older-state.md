# T-1080: a streams task starts on older state than another process has

- **Found by:** reading the code, and reproduced in a unit test.
- **Symptom:** a task that moved went to the first member that had reported any state, or to another process although a thread of its own had room. It then restored more of its changelog than necessary.
- **Cause:** `TaskAssignor` ignored the size of the reported offsets, and that the threads of a process share their state directory.
- **Fix:** `FormerHosts` ranks the processes by the offset of their state, and offers all their members.
- **Cost:** a task with an in-memory store prefers another thread of its process to a standby copy, and restores that store.
- **Test:** `TaskAssignorTest`.
