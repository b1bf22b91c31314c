# R-16: A follower answers OFFSET_OUT_OF_RANGE

- **Found by:** an independent test of replication
- **Symptom:** A rack-aware consumer was reset although the leader had the records.
- **Cause:** The start offset advanced between the plan and the read, and `ResponseReader` ignored the role.
- **Fix:** A follower answers NOT_LEADER_OR_FOLLOWER there.
- **Test:** `FollowerReadTest.resetsNoPositionIfItsStartOffsetAdvancesDuringARead`
- **Cost:** None.
