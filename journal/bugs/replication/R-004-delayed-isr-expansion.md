# R-4: A delayed AlterPartition adds a lagging replica

- **Found by:** an independent test that checked client histories
- **Symptom:** The retry of an expansion was refused, the leader committed without that follower, and the first request then added it to the
  ISR. It was elected and lacked a record.
- **Cause:** The leader took INELIGIBLE_REPLICA as final, although an earlier attempt was unanswered. The channel also retried without
  telling its caller.
- **Fix:** The members of a proposal with a failed attempt count for the high watermark until the partition epoch rises. After a refusal,
  the leader forces that rise by proposing its ISR in another order, for which stock controllers also write a record. A Towline controller
  also does for an unchanged ISR from a Towline leader.
- **Test:** `ElectableReplicaTest.unansweredExpansionCountsUntilThePartitionEpochRises`
- **Cost:** One metadata record after such a refusal. An ISR of one cannot be reordered; see [R-30](R-030-unanswered-expansion.md).
- **Same kind:** [R-37](R-037-delayed-expansion-of-stock-leader.md) covers stock leaders. A proposal that the controller accepted without
  a change stayed pending for ever; it now ends.
