# T-19: a delayed commit undoes a rewind

- **Found by:** an independent test of suspected bugs.
- **Symptom:** the first copy of a retried commit replaced a later, lower offset.
- **Cause:** only commits that lower an offset were ordered.
- **Fix:** a commit from a connection that is older than a rewind is refused. Without a known rewind, as after a move, it is held for 1 s.
- **Test:** `DelayedRequestTest.delayedOffsetCommitDoesNotUndoARewind`.
- **Cost:** that wait, once for each connection. Refusing every raising commit was tried, and failed connection pools.
- **Of the same kind:** none found.
