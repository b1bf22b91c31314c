# D-43: followers deleted the first segment that their stock leader had lost (partly open)

- **Found by:** a review of every removal of records below a follower's high watermark.
- **Symptom:** a stock broker restarted without its first segment, and led. Its Towline follower deleted those records without a stray or an error. Stock followers do the same.
- **Cause:** stock starts a log at the first segment that it finds, and a follower takes its leader's start offset for retention.
- **Fix:** without `delete` in `cleanup.policy`, neither retention nor DeleteRecords raises the start offset. A follower then keeps a stray before it adopts a higher one in a new leader epoch.
- **Test:** `TombstoneReplicationTest.keepsAStrayIfItsLeaderStartsLaterWithoutDeletions`.
- **Cost:** a follower that is absent while retention or DeleteRecords raises the start offset and the policy then loses `delete` logs a false error. It keeps its log as a stray, with
  the deleted records. An independent test showed that with a stock leader. `KnownStorageBugsTest.followerKeepsNoStrayOfRecordsThatWereDeletedUnderAnEarlierPolicy` is expected to fail.
- **Why that cost stays:** the follower gets the same response if its leader has lost a segment. No log stores its earlier policies, and a metadata snapshot has only the current one.
  Even with that history, nothing says whether the start offset rose before or after the change, so omitting the stray could delete the only copy.
- **Why the rest has no fix:** with `delete`, a DeleteRecords to the end of that segment gives the same responses, and no metadata records it. A stray for each such rise would copy a log
  at every restart of a follower under retention. `KnownStorageBugsTest.followerKeepsAFirstSegmentThatItsStockLeaderHasLost` is expected to fail.
