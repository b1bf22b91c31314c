# D-42: a follower stalled if its log ended inside a batch of its leader (partly open)

- **Found by:** an independent test of storage fixes, as a lead. It reproduces in the simulator.
- **Symptom:** the follower refused every response, and never joined the ISR.
- **Cause:** the empty batch that marks an epoch's start in a gap has one offset. A follower's log can end with it when the leader changes to a replica that has the original batch.
- **Fix:** such a follower copies the log again, with a stray, at most once in each leader epoch. Any other overlap is damage on the leader, and is still refused.
- **Test:** `LostSegmentEpochsTest.copiesAgainIfItEndsWithAFillerInsideABatchOfItsNextLeader`.
- **Of the same kind:** a stock or 0.2.0 follower stalled if a size limit or a throttle ended a response at that batch just before such a leader change. A response to a follower
  now ends before a run of fillers, or includes the run and the next batch (`FillerRuns`). Only `segment.bytes`, or 1 MiB of fillers, cuts it short.
  `StockFollowerTest`: `endsTheSmallestResponseWithAFillerAtTheEndOfAnOriginalBatch` and `endsAFullResponseBeforeAFiller`.
- **Cost:** one more pass over the batch headers of each response to a follower, and up to one more fetch for each gap. Neither was measured.
- **Still open:** a stock or 0.2.0 leader that has copied the fillers can end a response at any of them, and no process of this release takes part in that fetch. No replica knows where
  the original batch ended, and one empty batch for the whole epoch would overlap every follower that ends inside it.
  `LostSegmentEpochsTest.endsTheSmallestReadOfAFillerAtTheEndOfAnOriginalBatch` is expected to fail.
- **Refuted:** the lead named a stock leader whose start offset has decreased. Only an empty log ends at a start offset inside a batch, and that restarts at the batch.
