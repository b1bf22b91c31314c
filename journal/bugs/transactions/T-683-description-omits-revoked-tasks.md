# T-683: a streams group's description omits tasks that await revocation

- **Found by:** an independent test of public reports (KAFKA-21182).
- **Symptom:** two of four running tasks are described under no member, as on stock 4.4.0.
- **Cause:** `StreamsMember.describe` lists only the assigned tasks.
- **Fix:** a member's assignment includes the tasks that await revocation.
- **Of the same kind:** ConsumerGroupDescribe omitted such partitions, which stock 4.4.0 lists. It is fixed too.
- **Test:** `StreamsGroupTest.describesTheTasksThatAwaitRevocation` and `ConsumerGroupTest.describesThePartitionsThatAwaitRevocation`.
