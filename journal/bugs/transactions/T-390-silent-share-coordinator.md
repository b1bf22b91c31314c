# T-390: a silent share coordinator stops its groups for a minute

- **Found by:** an independent test of memory budgets.
- **Symptom:** after a coordinator's broker was paused, the last of 100 groups resumed after 66 s, although the election took 0.6 s.
- **Cause:** queued calls had no deadline and were never cancelled, so eight groups at a time waited for their own timeout at the former coordinator.
- **Fix:** a call fails when its partition of the state topic changes its leader, and is not sent later than 6 s after its submission. In the same case, the last group resumed after 0.9 s. The appends of dead letters had the same defect, and use the same `LeaderCalls`.
- **Cost:** one insertion into a synchronized set for each call to another broker.
- **Test:** `ShareLeaderStateTest.failsTheCallsToASilentCoordinatorWhenItsPartitionMoves` and `writesDeadLettersToTheSuccessorOfASilentLeader`.
