# T-466: a record that ends its consumer archives others

- **Found by:** independent tests of share groups and of the promises.
- **Symptom:** with partitions on two or three brokers, up to 6 records that no application had seen were archived with the fatal ones. It happened once with one broker too.
- **Cause:** a suspect record was alone only in one response. The Java consumer fetches from all leaders at once, and sometimes fetches again before it has processed a response.
- **Fix:** a suspect record that a consumer has abandoned is its member's only lock on the broker, and its leader needs [the member's lease](../../decisions/coordinators/isolated-share-deliveries.md), which one broker has at a time.
- **Cost:** each such delivery takes a round trip to the member's arbiter, and one more request afterwards. While another leader has the lease, the member gets only ordinary partitions from this broker and fetches about ten times a second.
  That lasts up to 10 s after the other leader or its session is lost. If the arbiter fails, the member gets no suspect record until that broker is fenced.
- **Test:** `ShareIsolationTest.archivesOnlyTheFatalRecord`.
- **Open:** the lease does not stop other brokers' ordinary deliveries. A last attempt still fails with a fatal record of another broker that is no suspect yet. With a limit above 3, the record must already have failed an isolated attempt.
  Two suspect records can meet if a leader or the arbiter is stock or of release 0.4.0, or if a lease is lost with its arbiter, its leader or their link.
- **Failed:** [blocking the member on every broker](../../decisions/coordinators/isolated-share-deliveries.md#blocking-the-member) during a last attempt. It fixed this case, but one failed link stopped all of the member's consumption.
  No fix covers every crash: a leader sees only that the session has ended, also if another group's record or a kill has ended the process, and the limit must bound the deliveries.
- **Expected to fail:** `ShareIsolationTest.keepsARecordWhoseLastAttemptCrossesANewFatalRecordOfAnotherBroker`.
