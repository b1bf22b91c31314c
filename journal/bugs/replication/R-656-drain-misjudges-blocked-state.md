# R-656: a drain never exits while it is blocked, or exits with a cause that is resolved

- **Found by:** an independent test of the balancer.
- **Symptom:** A drain whose destination stopped did not exit in 90 s, although the manual promises status 1 after 15 s. A drain that had lacked space for 80 s was repeated once the space was free, and exited with 1 and "cannot be drained".
- **Cause:** `BalanceSession` restarts its timeout while `blockedCounts` is empty, as it is for a stalled move. The backoff of `BalanceTerm`'s plans reaches 120 s, and a repeated command does not reset it.
- **Fix:** The status counts stalled moves as blocked, and every command resets the backoff.
- **Cost:** A command now exits with 1 if a destination is down for 15 s while nothing else moves. Its moves continue.
- **Test:** `BlockedMoveTest.countsADrainAsBlockedIfItsDestinationStops` and `.plansAgainWhenADrainIsRepeated`
