# T-462: one JoinGroup expires the offsets of an empty KIP-848 group

- **Found by:** an independent test of the core.
- **Symptom:** an offset that was older than the retention was deleted 3 s after its last subscriber had left, once a classic consumer had sent its first JoinGroup. Stock does the same.
- **Cause:** that request replaced the group with a classic one without a protocol type, whose offsets age from their commits.
- **Fix:** the new group has the type `consumer`, and the time of the replaced consumer or streams group's last change.
- **Cost:** none.
- **Test:** `ConsumerGroupTest.keepsTheRetentionOfAnEmptyGroupThatAClassicJoinReplaces`.
