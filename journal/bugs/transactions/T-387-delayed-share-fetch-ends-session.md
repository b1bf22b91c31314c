# T-387: a delayed first or final ShareFetch ends a newer session

- **Found by:** an independent test of memory budgets.
- **Symptom:** such a request arrived on an abandoned connection, and another member got the records that its sender had locked since.
- **Cause:** the session epochs 0 and -1 fit any session.
- **Fix:** both get INVALID_SHARE_SESSION_EPOCH on a connection that is older than the session's.
- **Cost:** none.
- **Test:** `ShareLeaderStateTest.keepsASessionAfterADelayedRequestOfAnOlderConnection`.
