# R-655: a completed change of the replication factor undoes a later reassignment

- **Found by:** an independent test of the balancer.
- **Symptom:** During an unrelated drain, `set-replication-factor` did not exit although the topic had its factor. The operator's later reassignment to `[2, 3, 4, 5]` became `[4, 3, 5]`.
- **Cause:** `BalanceTerm.updateDemand` removes completed goals only while no move runs or is queued.
- **Fix:** Every check removes them. A scan resumes at the partition where the last one stopped, so a check of an unfinished topic usually visits one. A completed goal does not discard the queued moves.
- **Cost:** None.
- **Test:** `BlockedMoveTest.forgetsACompletedFactorChangeDuringAnotherMove`
