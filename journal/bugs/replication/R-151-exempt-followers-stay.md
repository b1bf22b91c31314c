# R-151: one kafkajs producer kept a new broker empty (fixed)

- **Found by:** an [independent check](../../checks/balancer-0.4.0.md). With a kafkajs producer on three Towline brokers, a fourth got 0 of 72 replicas. Among stock brokers it got 18.
- **Cause:** one such producer exempts every leader from suspicion. The planner kept a replica on an exempt broker whenever its partition's leader was exempt, although that replica only followed.
- **Fix:** a replica stays for an exempt leader only if it is the current or the preferred leader.
- **Test:** `AutomaticBalancingTest.movesFollowersOfExemptBrokers`.
