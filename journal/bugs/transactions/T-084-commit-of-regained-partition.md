# T-84: a transaction commits former records of a regained partition

- **Found by:** a test of [T-79](T-079-commit-of-released-partition.md)'s fix.
- **Symptom:** a Java 4.1 or 4.4 member paused beyond its session during a batch. Another processed the batch and stopped. The first rejoined in the background, got the
  partitions back, and committed the batch again: 120 records for 60 inputs.
- **Cause:** the member holds the partitions at its current epoch, and its rejoin looks like a first join.
- **First fix:** the coordinator remembers the senders of refused heartbeats. After such a member's rejoin, one transaction is refused unless it has fetched offsets, which Java does
  only at the application's next call. librdkafka fetches without a member id, and a first version aborted its valid transaction; so a `requireStable` fetch without one counts for all members.
- **Test:** `ConsumerGroupTest.refusesOneTransactionOfAnExpiredMemberUnlessItHasFetchedOffsets`. On real processes, the case writes 60 records with Java 4.0, 4.1 and 4.4,
  and those clients and librdkafka abort nothing after a pause while idle.
- **Second fix:** an independent test of groups dropped the refusal's response, and the producer's retry committed the batch. The refusal now lasts until that producer's marker; the same test covers the retry.
- **Third fix:** on real processes, a coordinator's restart lost the mark (120 records for 60), and a second producer of the same consumer passed it (90 for 60).
  The mark is now [stored for each partition](../../decisions/coordinators/regained-partitions.md), and also set after a release without an expiry.
- **Fourth fix:** that also refused valid transactions of applications that seek in `onPartitionsAssigned`, after any rebalance. A release now counts only if the member had fetched that partition's offset
  (`ConsumerGroupTest.acceptsTheRegainedPartitionOfAMemberThatSetsItsOwnPositions`).
- **Cost:** an application that sets its own positions has one transaction aborted for each marked partition.
- **Open:** the coordinator moves between an expired member's refused heartbeat and its immediate rejoin, which then equals a first join.
  Or it moves between a member's fetch or rejoin and the return of the partition.
  Or the member's own fetch or one refusal has cleared the mark, and the application still commits the former records, for example after it seeks to its aborted batch.
  Those requests equal a valid application's; the decision has the argument.
- **Expected to fail:** `ConsumerGroupTest.refusesATransactionalCommitOfAnExpiredMemberThatRejoinsAtAnotherCoordinator` and
  `refusesATransactionalCommitOfAPartitionThatWasRegainedAtAnotherCoordinator`. For the cost, `acceptsTheFirstTransactionOfAnExpiredMemberThatSeeksOnAssignment`.
