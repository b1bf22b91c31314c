# T-40: a leave behind a waiting join is dropped

- **Found by:** a comparison with stock of the group stalls that two independent tests of clients had seen.
- **Symptom:** a Java consumer was closed during a long rebalance. Its group then made it the leader, and waited another 45 s for it.
- **Cause:** its LeaveGroup waited behind its JoinGroup on one connection. The client closed that after 30 s, which drops every waiting request.
  Stock handles the leave once the join is answered.
- **Fix:** a LeaveGroup is handled while a JoinGroup or SyncGroup of its connection waits. That request gets UNKNOWN_MEMBER_ID, and `close()` returns at once.
- **Test:** `ServerTest.handlesALeaveWhileItsJoinWaits`.
- **Cost:** none.
- **Of the same kind:** a leave still waits behind heartbeats that follow a SyncGroup. The [other stalls](../../checks/leads-coordinators.md#stalls-under-repeated-restarts) are the protocol's.
  Expected to fail: `KnownCoordinatorBugsTest.reassignsThePartitionsOfAMemberWhoseLeaveMetAMove`.
- **Not covered by the [handover rule](../../decisions/controller/leader-handover.md):** that orders a move after the replication of records, and a lost leave is no record. The client sends it once, to a broker
  that may be dead. The next coordinator cannot tell that member from a live one that has yet to find it, so it must allow a full session. Withholding returns until then is a time window,
  and the controller does not know the groups' session timeouts.
