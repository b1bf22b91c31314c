# T-1162: aborted transactions that span two segments are never evicted

- **Found by:** [an independent test](../../checks/streams-share-and-eviction-fixes.md) of [T-1082](T-1082-aborts-stop-transactions.md), by reading. A scripted test with one segment per abort reproduced it.
- **Symptom:** new transactions get NOT_ENOUGH_REPLICAS until retention or compaction removes those markers.
- **Cause:** if the segment with its marker is lost on all replicas, only the range has the transaction's outcome.
- **Open,** as a [known issue](../../../docs/known-issues.md#outages-at-the-limits). By calculation it takes 0.5 to 2.2 million such aborts per GiB of heap: for example, 10,000 segments that each end inside 56 aborted transactions of distinct producers.
- **Rejected,** by reasoning: evicting them too. After a lost segment, a transaction without a range would have an unknown outcome. Committing it serves aborted records, and aborting it loses confirmed ones.
  An index of such ranges on disk would avoid both, but is a new stored format.
- **Tests:** `TransactionStateTest.acceptsNewTransactionsAfterManyAbortsAcrossSegments` is expected to fail. The refusal and its end are checked by `TransactionStateTest.refusesNewTransactionsWhileAbortedOnesAcrossSegmentsFillTheMemory`.
