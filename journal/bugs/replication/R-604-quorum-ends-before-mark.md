# R-604: A quorum that ends just after the ISR's shrink leaves the backlog unmarked (open)

- **Found by:** reading the fix of [R-343](R-343-orderly-stop-loses-acks-one.md). An independent test with eight stops of three combined nodes, 0 to 1 s apart, lost none of 567,076 records.
- **Symptom:** The ISR falls below its minimum, the quorum ends within one commit, and the leader stops. If it starts after the others, the `acks=1` records that the last follower had not fetched are lost.
- **Cause:** The leader acknowledged them at the minimum ISR, where they need no mark. It proposes one only after it has applied the shrink.
- **Why it is open:** The shrink's record would have to carry the mark, but the controller writes it without knowing of a backlog. Marking every shrink makes partitions with only `acks=all` wait for their last leader,
  which was the first regression of [R-31](R-031-shutdown-elects-eligible-replica.md). Holding a follower's shutdown for the leader's mark does not hold a separate controller's.
- **Tried:** The controller marked a partition when it removed a sole ISR member that had sent no heartbeat in its term. That passed the test below. But it cannot know whether that leader has a backlog, and the mark stays until the ISR has its minimum.
  So a partition without any `acks=1` record stayed offline without limit, once that leader had started alone and stopped again (`BacklogMarkTest.leaderWithoutABacklogIsNotAwaitedAfterARestartOfTheCluster`). That withholds `acks=all` records, so it was undone.
- **Tried:** A wait without a stored mark, for a last leader that has sent no heartbeat in the controller's term. That prototype passed the test below too, and the other tests of the elections.
  But the fences of a new term reduce a full ISR to its last leader as well. So a partition with a full ISR and no `acks=1` record stayed offline for 30 s, with two of its three replicas running, when the cluster started without that leader.
  That delays a third of the partitions of three brokers, and a leader that starts later still loses its backlog. It was not kept.
- **How narrow it is:** A follower keeps fetching during its controlled shutdown, so it must also lag or be killed.
- **Test, expected to fail:** `BacklogMarkTest.quorumThatEndsBeforeTheMarkKeepsTheBacklog`
- **Left to try:** Before it acknowledges its first `acks=1` record of a topic, a leader could report that topic to the controller, which would then mark only those topics' partitions at a shrink to one member.
  That needs a new signal, delays each first `acks=1` write by a heartbeat, and extends the wait of [R-600](R-600-absent-marked-leader.md) to every such partition. It was not built.
