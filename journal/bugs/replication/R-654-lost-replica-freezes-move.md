# R-654: a lost broker freezes the move of a partition with two replicas (open)

- **Found by:** an independent test of the balancer.
- **Symptom:** `[1, 2]` moved to `[3, 2]`, and broker 2 was lost during the copy. The partition kept `[3, 2, 1]` with the ISR `[1, 3]`. `towline broker remove 2` exited with a false cause, and `towline balance cancel` reverted nothing.
- **Cause:** The move awaits broker 2. `Reassignments` refuses its revert, because only one original replica is in sync, and `ImageAssignment` excludes a reassigning partition from every plan.
- **Fix, not built:** Give a move that cannot be reverted a new target without the lost broker.
- **Test:** `KnownMoveBugsTest.drainsABrokerThatIsLostDuringTheMoveOfItsOnlyPeer`, expected to fail.
