# T-466: a record that ends its consumer archives others

- **Found by:** independent tests of share groups and of the promises.
- **Symptom:** with partitions on two or three brokers, up to 6 records that no application had seen were archived with the fatal ones. It happened once with one broker too.
- **Cause:** a suspect record was alone only in one response. The Java consumer fetches from all leaders at once, and sometimes fetches again before it has processed a response.
- **Fix:** a suspect record that a consumer has abandoned is its member's only lock on the broker, and brokers deliver such records [in turns](../../decisions/coordinators/isolated-share-deliveries.md).
- **Cost:** such a record's partition waits for its broker's turn, up to 300 ms for each unfenced broker and for each such delivery that the application is slow to process. Meanwhile, its members fetch about ten times a second.
- **Test:** `ShareIsolationTest.archivesOnlyTheFatalRecord`.
- **Open:** a leader cannot see what other brokers deliver. A last attempt still fails with a fatal record of another broker that is no suspect yet, or that arrives through a prefetch,
  a stock leader or a clock that is over 100 ms off. With a limit above 3, the record must already have failed an isolated attempt.
- **Expected to fail:** `ShareIsolationTest.keepsARecordWhoseLastAttemptCrossesANewFatalRecordOfAnotherBroker`.
