# T-84: a transaction commits former records of a regained partition

- **Found by:** a test of [T-79](T-079-commit-of-released-partition.md)'s fix.
- **Symptom:** a Java 4.1 or 4.4 member paused beyond its session during a batch. Another processed the batch and stopped. The first rejoined in the background, got the
  partitions back, and committed the batch again: 120 records for 60 inputs.
- **Cause:** the member holds the partitions at its current epoch, and its rejoin looks like a first join.
- **Fix:** `ExpiredMembers` remembers the senders of refused heartbeats. After such a member's rejoin, one transaction is refused unless it has fetched offsets, which Java does
  only at the application's next call. librdkafka fetches without a member id, and a first version aborted its valid transaction; so a `requireStable` fetch without one counts for all members.
- **Test:** `ConsumerGroupTest.refusesOneTransactionOfAnExpiredMemberUnlessItHasFetchedOffsets`. On real processes, the case writes 60 records with Java 4.0, 4.1 and 4.4,
  and those clients and librdkafka abort nothing after a pause while idle.
- **Second fix:** an independent test of groups dropped the refusal's response, and the producer's retry committed the batch. The refusal now lasts until that producer's marker; the same test covers the retry.
- **Cost:** one aborted transaction after an expiry, for an application that sets its own positions or uses librdkafka with `read_uncommitted`.
- **Open:** the mark is lost if the coordinator moves or such a fetch arrives between the rejoin and the commit. And Java 4.0 and 4.1 can release and regain a partition within one batch
  without an expiry. Both are shown only by unit tests.
  An application that seeks to its aborted batch instead of the committed offsets also repeats it (seen with Java 4.0 and 4.1). Its second transaction is the one that the test above expects to be admitted.
- **Untried:** storing the mark, for which stock's records have no field; and marking each regained partition, which would abort a transaction at ordinary rebalances of applications that set their own positions.
- **Expected to fail:** `ConsumerGroupTest.refusesATransactionalCommitOfAnExpiredMemberAfterAFailover` and `.refusesATransactionalCommitOfAPartitionThatWasReleasedAndRegained`.
