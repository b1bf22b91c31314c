# T-38: a few costly patterns stop every group of their broker

- **Found by:** an independent test of clients.
- **Symptom:** ten groups with 100 alternatives each, on 5,000 topics, delayed another group's commit by 18 s. With forty, sessions expired and
  each rejoin matched again, so the outage did not end.
- **Cause:** a heartbeat matched all topics on the coordinator's thread. The limit on processor time applied to each match, not to their sum.
- **Fix:** `PatternScan` matches in steps of about 10 ms. The heartbeat runs the first, and `BackgroundTasks` runs the others, one at a time for the
  whole coordinator. A later heartbeat takes the result.
- **Test:** `PatternRefreshTest.matchesACostlyPatternInTheBackground`.
- **Cost:** with more than one step, a member gets the partitions of a new pattern at least 1 s later, and has none meanwhile, as on stock.
- **Of the same kind:** ListTransactions matched in one piece on the transaction coordinator's thread. It now uses the same steps
  (`TransactionCoordinatorTest.servesATransactionWhileItMatchesACostlyListingPattern`), and gets a successor's ids without the pattern.
