# R-20: A consumer is redirected between leader and follower

- **Found by:** an independent test of replication
- **Symptom:** A rack-aware consumer read nothing for 30 s.
- **Cause:** The leader cannot know each reason for which a follower refuses: a later start offset, a cut link or a missing lease.
- **Fix:** If a connection returns at the offset of its last redirect, the leader serves it for up to a minute
  (`ConsumerRedirects`).
- **Test:** `FollowerReadTest.leaderServesAConsumerThatReturnsAtTheOffsetOfItsRedirect`
- **Cost:** Such a consumer reads across racks for that minute.
