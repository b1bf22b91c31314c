# M-1141: A reassignment that is inherited from stock cannot be cancelled

- **Found by:** an independent test of the balancer fixes.
- **Symptom:** Under a stock controller, [1,2,3] was reassigned to [2,3] and back while replica 3 was out of sync. A Towline controller then refused the cancellation as a repeated one, and the partition ended on [2,3].
- **Cause:** 38b5d03a4 marked a cancellation by listing its removed leader first. Stock's outdated removal ([M-15](M-015-inherited-reassignment.md)) has the same metadata.
- **Fix:** The mark is removed. Only a new stored record could distinguish the two states.
- **Cost:** The last case of [R-9](../replication/R-009-acks-one-backlog.md) is open again: a repeated cancellation can leave an extra replica, which is safer than a missing one.
- **Test:** `ReassignmentTest.cancelsAnInheritedRemovalOfTheFirstReplica`
