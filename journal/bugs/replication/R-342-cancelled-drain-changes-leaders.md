# R-342: A drain that is cancelled after a failover loses `acks=1` records

- **Found by:** an independent test of the balancer.
- **Symptom:** `[1, 2, 3]` became `[2, 3, 1]`, and the periodic election then lost 24 to 35 records.
- **Cause:** The successor did not know the original order, so it left the leader last. The election had no handover ([R-340](R-340-return-loses-acks-one.md)).
- **Fix:** Every revert puts the leader first. A cancellation with stock's tool still leaves the order changed, as on stock, but the election that follows has a handover.
- **Cost:** A leader that was not the preferred one before the move becomes it.
- **Test:** `InterruptedMoveTest.cancellationKeepsTheLeaderPreferred`
