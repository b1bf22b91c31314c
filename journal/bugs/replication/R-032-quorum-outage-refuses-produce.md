# R-32: During a quorum outage, a replica outside the ISR stops writes

- **Found by:** an independent test of the fix of [R-19](R-019-producers-stay-on-deposed-leader.md), which caused it
- **Symptom:** With the quorum and one follower down, the leader refused every write.
- **Cause:** Without a lease, Produce needed a confirmation from every possible successor. Below the minimum ISR, or with unclean elections,
  that includes a stopped replica.
- **Fix:** Produce is refused only if the controller has refuted the leadership, or a possible member of the ISR has not confirmed it. Below
  the minimum ISR, `acks=all` fails anyway, and keeps the error that makes a producer refresh its metadata.
- **Test:** `IsolatedBrokerTest.silentReplicaOutsideTheIsrStopsNoWriteDuringAQuorumOutage`
- **Cost:** A sole ISR member cannot tell this outage from its own isolation. If it is isolated and replaced from the ELR or uncleanly, it
  acknowledges `acks=1` records that are then lost, as in 0.2.0 and on stock.
