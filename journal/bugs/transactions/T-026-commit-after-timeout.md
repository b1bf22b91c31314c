# T-26: a commit after the timeout gets INVALID_TXN_STATE

- **Found by:** a test of bugs that were reported against stock.
- **Symptom:** with `transaction.version` 2, the Java producer threw InvalidTxnStateException instead of ProducerFencedException.
- **Cause:** the commit was taken for a contradictory retry of the abort that had ended its epoch.
- **Fix:** it gets PRODUCER_FENCED.
- **Test:** `TransactionCoordinatorTest.abortsAtTheTimeoutAndExpiresTheIdAcrossFailovers`, which expected the wrong code.
- **Cost:** a difference from stock 4.4.0.
- **Of the same kind:** a commit after a successor's abort takes the same path.
