# D-43: followers deleted the first segment that their stock leader had lost (partly open)

- **Found by:** a review of every removal of records below a follower's high watermark.
- **Symptom:** a stock broker restarted without its first segment, and led. Its Towline follower deleted those records without a stray or an error. Stock followers do the same.
- **Cause:** stock starts a log at the first segment that it finds, and a follower takes its leader's start offset for retention.
- **Fix:** without `delete` in `cleanup.policy`, neither retention nor DeleteRecords raises the start offset. A follower then keeps a stray before it adopts a higher one in a new leader epoch.
- **Test:** `TombstoneReplicationTest.keepsAStrayIfItsLeaderStartsLaterWithoutDeletions`.
- **Cost:** a follower that is absent while a topic gets `delete`, loses records and becomes `compact` again keeps one false stray.
- **Why the rest has no fix:** with `delete`, a DeleteRecords to the end of that segment gives the same responses, and no metadata records it. A stray for each such rise would copy a log
  at every restart of a follower under retention. `KnownStorageBugsTest.followerKeepsAFirstSegmentThatItsStockLeaderHasLost` is expected to fail.
