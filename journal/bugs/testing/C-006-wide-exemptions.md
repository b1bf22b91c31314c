# C-6: exemptions in the checks covered Towline too

- **Found by** a review of the checks.
- **Cause and fix.**
  - `ConfigProbes` allowed a reverted value in every run with faults. It now needs `allow.reverted.configs=true`, which is for stock brokers.
  - `TopicCheck` skipped forwarded refusals until a former stock leader reported a later epoch, so for as long as it was down. The history
    now records exits, which also end a leadership. A paused or cut-off one can still answer, and stays exempt.
  - `CleanupCheck` let an unacknowledged tombstone explain the loss of any record of its key. It now lies before its producer's later records.
- **Test.** `ReportTest.attributesForwardedRefusalToStockOnlyWhileStockActsAsLeader` and `takesNoUnacknowledgedTombstoneForTheCauseOfALaterRecordsLoss`.
  `ConfigProbes` has none.
- **Cost.** None.
