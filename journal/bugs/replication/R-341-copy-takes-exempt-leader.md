# R-341: A balancing copy takes an exempt leader

- **Found by:** an independent test of the balancer.
- **Symptom:** kafkajs producers that started during a joining broker's copies lost 9 to 23 acknowledged records.
- **Cause:** The exemption was checked only at a move's start, and a copy can take hours.
- **Fix:** The controller does not complete a balancing move that would remove an exempt leader, and the balancer reverts it.
- **Cost:** The copied bytes are discarded.
- **Test:** `InterruptedMoveTest.revertsBalancingOnceItsLeaderIsExempt`, `LeaderHandoverTest.keepsALeaderThatBecomesExemptBeforeItsApproval`
