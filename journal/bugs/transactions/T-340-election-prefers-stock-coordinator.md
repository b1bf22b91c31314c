# T-340: A stock broker coordinates transactions although a Towline replica is in sync

- **Found by:** an independent review of the known issues.
- **Symptom:** Towline's controller exposed transactions to stock's [T-36](T-036-stock-skips-marker.md) and [T-59](T-059-stock-loads-uncommitted-decision.md) without need.
- **Cause:** Elections ranked candidates only by responsiveness and free space, in three separate places.
- **Fix:** All use `LeaderRanking`. For `__transaction_state`, it puts a Towline broker before an equally responsive stock one. That covers creation, failover, suspicion, full disks and preferred elections.
- **Cost:** The first Towline brokers of a swap coordinate more transactions. A preferred election of a stock broker gets PREFERRED_LEADER_NOT_AVAILABLE for that topic.
- **Test:** `CoordinatorRankingTest`
- **Limits:** A stock coordinator that is the preferred leader stays until its next election, because its clients are unknown and kafkajs fails at a move. The balancer does not add a Towline replica. T-36 and T-59 stay open for those partitions.
