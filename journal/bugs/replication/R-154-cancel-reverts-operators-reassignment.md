# R-154: `balance cancel` reverted an operator's reassignment (fixed)

- **Found by:** an [independent check](../../checks/balancer-0.4.0.md). During a drain, an operator reassigned a partition to the replicas that the balancer had also chosen. `towline balance cancel` then reverted it.
- **Cause:** the balancer recognized a replaced move only by its different target.
- **Fix:** every requested reassignment removes the stored move, and the balancer gives up a move that is no longer stored.
- **Test:** `BalanceCommandTest.cancelLeavesOperatorsReassignmentToTargetOfMove`.
