# D-42: a follower stalled if its log ended inside a batch of its leader (partly open)

- **Found by:** an independent test of storage fixes, as a lead. It reproduces in the simulator.
- **Symptom:** the follower refused every response, and never joined the ISR.
- **Cause:** the empty batch that marks an epoch's start in a gap has one offset. A follower's log can end with it when the leader changes to a replica that has the original batch.
- **Fix:** such a follower copies the log again, with a stray, at most once in each leader epoch. Any other overlap is damage on the leader, and is still refused.
- **Test:** `LostSegmentEpochsTest.copiesAgainIfItEndsWithAFillerInsideABatchOfItsNextLeader`.
- **Still open:** a stock or 0.2.0 follower stalls if a size limit ends a response at that batch just before such a leader change. A throttle of 1 byte/s shows it. No replica knows where
  the original batch ended, and one empty batch for the whole epoch would overlap every follower that ends inside it. Extending such a response has not been tried.
  `LostSegmentEpochsTest.endsTheSmallestReadOfAFillerAtTheEndOfAnOriginalBatch` is expected to fail.
- **Refuted:** the lead named a stock leader whose start offset has decreased. Only an empty log ends at a start offset inside a batch, and that restarts at the batch.
