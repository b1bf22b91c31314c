# R-654: a lost broker freezes the move of a partition with two replicas

- **Found by:** an independent test of the balancer.
- **Symptom:** `[1, 2]` moved to `[3, 2]`, and broker 2 was lost during the copy. The partition kept `[3, 2, 1]` with the ISR `[1, 3]`. `towline broker remove 2` exited with a false cause, and `towline balance cancel` reverted nothing.
- **Cause:** The move awaits broker 2. `Reassignments` refuses its revert, because only one original replica is in sync, and `ImageAssignment` excludes a reassigning partition from every plan.
- **Fix:** A plan replaces the lost and draining brokers in the target of the balancer's own move, all at once. Substituting the replica that was being removed would be simpler, but fails if that one is lost too.
- **Same kind:** An empty, stopped broker that was alone in its rack blocked the drain of a partition with two replicas in one rack. A drain or a disk's repair that cannot improve the spread now only preserves it.
- **Cost:** None.
- **Test:** `BlockedMoveTest.drainsABrokerThatIsLostDuringTheMoveOfItsOnlyPeer`, `.retargetsAMoveWhoseOriginalReplicasAreAllLost`, `.replacesTwoLostBrokersOfOneTargetAfterAFailover` and `.drainsWithinTheRacksInUseBesideAStoppedRack`
