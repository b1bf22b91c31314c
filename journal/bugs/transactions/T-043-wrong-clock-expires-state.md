# T-43: a coordinator with a fast clock deleted fresh offsets

- **Found by:** an independent check of client histories.
- **Symptom:** a group without members lost its offsets when `__consumer_offsets` moved to a broker whose clock was 8 days ahead.
- **Cause:** expiry used only the local wall clock. [R-15](../replication/R-015-follower-clock.md) had fixed that for records alone.
- **Fix:** coordinators store the later of their own and the active controller's time, and expire offsets and transactional ids by the earlier.
- **Test:** `OffsetsTest.expiresNoOffsetByOneWrongClock`, `TransactionCoordinatorTest.expiresNoIdByAFastClock`,
  `ProduceTest.expiresAProducerOnlyByAllClocks`.
- **Cost:** one wrong clock delays expiry by its error. After a forward step, a broker's producers expire late by that step until it restarts.
- **Regression:** the first fix timed open transactions by the later clock. A check with real clients showed that a failover to a controller with a fast clock aborted them all.
  A coordinator now keeps a transaction's monotonic deadline, and its successor [compares both clocks](T-047-move-restarts-timeout.md)
  (`TransactionCoordinatorTest.abortsAtTheTimeoutAfterAStepOfOneClock`).
- **Of the same kind:** a slow clock stored old commit times, which the next coordinator expired. A step of a day expired producers, whose
  retries were then stored again; their expiry now ignores forward steps too. A node that is both the active controller and the coordinator uses its predecessor's clock
  as the second one. It also [reads a peer's clock](../../decisions/storage/second-clock.md), and omits its own forward steps for one retention period, with the same limit [as for records](../replication/R-015-follower-clock.md) (`ClusterClocksTest`).
