# T-19: a delayed commit undoes a rewind

- **Found by:** an independent test of suspected bugs.
- **Symptom:** the first copy of a retried commit replaced a later, lower offset.
- **Cause:** only commits that lower an offset were ordered.
- **Fix:** any commit that changes a stored offset is.
- **Test:** `DelayedRequestTest.delayedOffsetCommitDoesNotUndoARewind`.
- **Cost:** consumers without a member id that commit the same partition of one group make each other reconnect.
- **Of the same kind:** none found.
