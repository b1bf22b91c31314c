# T-79: a transaction commits the offset of a released partition

- **Found by:** an independent test of clients.
- **Symptom:** the standard exactly-once loop with `group.protocol=consumer` wrote 90 or 120 records for 60 inputs. With Java 4.0 and 4.1, a second member's
  join during a batch was enough; 4.4 needed a pause beyond the session. Stock does the same.
- **Cause:** the client's background thread releases partitions and takes the new epoch, which `groupMetadata()` then returns. `ConsumerGroup.validateCommit`
  checked ownership only for an older epoch.
- **Fix:** at the current epoch, a transactional commit is refused like a stale one if the group subscribes to the topic and the member has the partition neither
  assigned nor pending revocation.
- **Test:** `ConsumerGroupTest.acceptsATransactionalCommitOnlyUntilTheMemberHasReleasedThePartition`. On real processes, Java 4.0, 4.1 and 4.4 abort and write 60 records.
  Members that join and leave, and commit in their revocation callbacks, got no refusal: those clients, librdkafka, and eager and cooperative classic members of a converted group.
- **Cost:** an application that commits other members' partitions under its own member id now aborts.
- **Of the same kind:** [T-84](T-084-commit-of-regained-partition.md). Commits outside transactions are unchanged, because they promise only at-least-once. So are classic groups, including Kafka Streams',
  whose assignments the leader member computes; Java takes a new generation only inside `poll`. librdkafka without a rebalance callback was not tested there.
