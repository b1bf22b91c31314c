# R-604: A quorum that ends just after the ISR's shrink leaves the backlog unmarked (open)

- **Found by:** reading the fix of [R-343](R-343-orderly-stop-loses-acks-one.md). An independent test with eight stops of three combined nodes, 0 to 1 s apart, lost none of 567,076 records.
- **Symptom:** The ISR falls below its minimum, the quorum ends within one commit, and the leader stops. If it starts after the others, the `acks=1` records that the last follower had not fetched are lost.
- **Cause:** The leader acknowledged them at the minimum ISR, where they need no mark. It proposes one only after it has applied the shrink.
- **Why it is open:** The shrink's record would have to carry the mark, but the controller writes it without knowing of a backlog. Marking every shrink makes partitions with only `acks=all` wait for their last leader,
  which was the first regression of [R-31](R-031-shutdown-elects-eligible-replica.md). Holding a follower's shutdown for the leader's mark does not hold a separate controller's.
- **Test, expected to fail:** `BacklogMarkTest.quorumThatEndsBeforeTheMarkKeepsTheBacklog`
