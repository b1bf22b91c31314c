# D-562: a returning follower discarded the only valid copy of a damaged batch

- **Found by:** an independent test of the data path's fixes.
- **Symptom:** the follower moved its log to a stray for a new copy, which stopped at the leader's damage. The repair then found no copy.
- **Cause:** the leader read its log before a stock follower's new copy, but not before a Towline follower's.
- **Fix:** it withholds the gap from any follower until its log has proved readable up to that follower's end. A failed read queues the repair, which can use that follower.
- **Cost:** such a copy starts after one more read of the leader's log, and at least one more fetch. If the repair is not exact and needs records beyond that follower's end, both keep their logs and wait for another replica.
- **Test:** `CompactedRepairTest.repairsFromAReturningFollowerBeforeThatDiscardsItsLog`.
